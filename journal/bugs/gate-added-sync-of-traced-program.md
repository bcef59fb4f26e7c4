# A traced program that gains a sync is never `fixed`

- **Found by:** the review of loosened tests (`tests-loosened-before-76ef93c.md`).
- **Symptom:** the mark is `absent`, as for a narrower directory.
- **Cause:** nothing identifies the code of a traced program, so no change counts as a controlled experiment.
- **Failed attempt:** 2acef319 took equal initial files, changes and marks with more syncs for one. The independent test of the gate at a51e94e2 got two false `fixed`:
  a sync adds a version to `/.versions` and so weakens a check that reads it, and the new trace can have fewer reruns than the baseline.
- **Still open:** the comparison must also cover the versions that the check reads, and the bound of the reruns.
- **Tests:** `clients/sync-of-a-torn-file-is-fixed`, `clients/fixed-without-reruns`, and the expected failure `tracing/added-sync-is-never-fixed`.
