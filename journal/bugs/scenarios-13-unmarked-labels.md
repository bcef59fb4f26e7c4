# A job with an unrecorded schedule says that its labels were never marked

Found by the independent test of the fixes to schedules, at 1434c0d.

- **Showed:** the `coverage` of a job that a limit of the selection had made `UNKNOWN` listed every label of its check.
- **Cause:** the check also runs on the execution without calls that stands for those schedules.
- **Fix:** that execution reports no label.
- **Cost:** none.
- **Test:** `TestUnrecordedScheduleLeavesNoLabelUnmarked` in `cmd/crashcut`.
