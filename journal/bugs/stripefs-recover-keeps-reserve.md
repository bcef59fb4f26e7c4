# `recover` did not release the reserve on a full XFS

- **Found by:** the independent test of stripefs at aadcd304.
- **Symptom:** each `stripefs recover` ended with `setxattr /format: no space left on device`, although `/reserve` was intact. No client could free space.
- **Cause:** `Program.Recover` returned a `task.Failure`, which has only the message, so `RunWithReserves` saw no `ENOSPC`.
- **Fix:** the error of `Program.Recover` wraps both the failure and the error of its task. That also covers the repair at the start of one server.
- **Test:** `TestRecoveryReleasesReserve`.
