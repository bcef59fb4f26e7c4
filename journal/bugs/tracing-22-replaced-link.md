# A link that `ln -sfn` replaced kept its old target

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** the trace was refused.
- **Cause:** renames outside the traced directories were ignored.
- **Fix:** they move the known links and files.
- **Test:** `TestUntracedFilesAndLinksAreFollowed`.
