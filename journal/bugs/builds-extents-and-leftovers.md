# `ReadExtent` and the other names of a pruned step were not judged

- **Found by:** the independent test of changed builds at dda5e7df.
- **Symptom:** `PASSED` for a `ReadExtent` that `Restore` did not use and that returned another rank's bytes, and for a library that kept each step's directory or second copy.
- **Cause:** the contract took `Restore` for a test of `ReadExtent`, and the test for pruning looked only at the files of the extents.
- **Fix:** `save-later` reads each listed step with `ReadExtent`. It also fails if two successive pruned steps each leave their own data directory, empty or with a file that no later `Save`
  has changed and that `Restore` does not need.
- **Failed attempt:** the same rule for all names failed a correct library that keeps each step's checksums in another directory.
- **Cost:** a few reads per run of that scenario.
- **Test:** `TestCodeThatTheOracleReliesOnIsJudged`.
