# A traced program that gained a sync was never `fixed`

- **Found by:** the review of loosened tests (`tests-loosened-before-76ef93c.md`).
- **Symptom:** the mark was `absent`, as for a narrower directory.
- **Cause:** nothing identified the code of a traced program, so no change counted as a controlled experiment.
- **Fix:** as for a script, equal changes, data and marks with more syncs are one. The hash also has the initial files. A checker program stays excluded.
- **Limit:** a program whose data or order varies between runs stays `absent`.
- **Cost:** the root unit hashes the data of the first execution.
- **Test:** `tracing/added-sync-is-never-fixed`.
