# `verify` passed a script that only renamed its marker

- **Found by:** the independent test of the gate's fixes at 1d73f18f.
- **Symptom:** status 0, although the `fsync` was still missing: the check looked for the earlier marker, and so tested nothing.
- **Cause:** the test for a replaced path covered only the damaged files.
- **Fix:** it also covers the files of the finding's orderings, under their final names.
- **Test:** `reports/renamed-marker-passes-verify`.
