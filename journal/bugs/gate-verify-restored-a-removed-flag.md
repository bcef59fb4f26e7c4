# `verify` passed a script that no longer removes a flag

- **Found by:** the independent test of the tracer, the gate and decoded fields at 69d6a064.
- **Symptom:** status 0 for an edit that only deletes the `unlink` of the flag that turns the check off.
- **Cause:** since 48c084dd, a file that the old run had removed counted as being rewritten, and was removed in the states of the edited script too.
- **Fix:** only an empty file counts as being rewritten.
- **Cost:** a correct fix gets status 3 if the check read a backup only while the old script had removed the main file.
- **Test:** `reports/verify-passes-a-flag-that-is-no-longer-removed`.
