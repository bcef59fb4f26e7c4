# `import` accepted events that no image can hold

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Symptom:** an attribute without a namespace, or a link out of the image, ended the job without a verdict.
- **Fix:** `import` tests the names, and writes the initial and the final image.
- **Test:** `TestImportRefusesEventsThatNoImageCanHold`.
