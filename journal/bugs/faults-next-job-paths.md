# The next job failed correct scripts

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** with `--faults`, a rotated checkpoint ended in `ERROR`, and a reused path or a long name gave findings.
- **Cause:** the next job derived its calls from the earlier ones alone.
- **Fix:** it takes the next step from the manifest, rewrites no file at or above a checkpoint, saves none where a file is, and accepts `ENAMETOOLONG`
  and `EBUSY`.
- **Test:** case `stripefs/next-job-fails-correct-scripts`.
