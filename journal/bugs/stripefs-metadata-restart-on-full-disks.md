# The clean restart of a metadata server cost full servers their writes and their reserve

- **Found by:** the independent test of stripefs at e74e1da9.
- **Symptom:** after `SIGTERM` and a start of metadata0, `fsync` returned `EIO` for the writes on a running storage server with a full XFS. A full metadata1 had no `/reserve`, and could not start again.
- **Cause:** active servers store the new generation. `learnGenerations` took the `ENOSPC` of `SetAttribute` for a failed sync, and only an activation allocated a released reserve.
- **Fix:** only a failed sync discards the boot verifier, also the `syncfs` after the release. An active server allocates its reserve again after the command.
- **Cost:** none on a disk with free space.
- **Test:** `stripefs/reserve_test.go`; cases `stripefs/metadata-restart-loses-writes-on-a-full-storage-server` and `stripefs/metadata-restart-removes-the-reserve-of-the-other`.
