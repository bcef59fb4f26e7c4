# `ReadExtent` and the other names of a pruned step were not judged

- **Found by:** the independent test of changed builds at dda5e7df.
- **Symptom:** `PASSED` for a `ReadExtent` that `Restore` did not use and that returned another rank's bytes, and for a library that kept each step's directory or second copy.
- **Cause:** the contract took `Restore` for a test of `ReadExtent`, and the test for pruning looked only at the files of the extents.
- **Fix:** `save-later` reads each listed step with `ReadExtent`. It also fails if two successive pruned steps each leave a file or an empty directory that no later `Save`
  has changed and that `Restore` does not need. One such name can serve all steps, as a lock file does.
- **Cost:** a few reads per run of that scenario.
- **Test:** `TestCodeThatTheOracleReliesOnIsJudged`.
