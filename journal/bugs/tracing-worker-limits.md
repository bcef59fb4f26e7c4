# A worker's resource limit was a checker's finding

- **Found by:** the independent test of operations at 298be44.
- **Symptom:** a correct checker failed on a worker under `ulimit -d`, `-f` or `-n`.
- **Cause:** the observer ignored anonymous mappings, `EFBIG` and `EMFILE`.
- **Fix:** they give no verdict under a limit that the checker has not lowered itself. A mapping larger than the machine's memory keeps the verdict.
- **Test:** `TestResourceLimitOfTheWorkerGivesNoVerdict`.
