# `verify` passed a script that only renamed its marker

- **Found by:** the independent test of the gate's fixes at 1d73f18f.
- **Symptom:** status 0, although the `fsync` was still missing: the check looked for the earlier marker, and so tested nothing.
- **Cause:** the test for a replaced path covered only the damaged files.
- **Fix:** it also covers the files of the finding's orderings, under their final names.
- **Test:** `reports/renamed-marker-passes-verify`.
- **Failed attempt:** the first fix followed only a rename of the file itself, and so refused a correct fix with another temporary directory
  (`reports/verify-refuses-a-fix-with-another-temporary-directory`).
- **Still open:** a marker that the rename of its directory publishes is in no ordering (`reports/marker-in-a-renamed-directory-passes-verify`).
