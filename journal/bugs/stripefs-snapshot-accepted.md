# The snapshot of a running server was accepted, and `recover` accepted any earlier copy

- **Found by:** the independent tests of stripefs at 76ef93c and 9bdd6d9a.
- **Symptom:** data synced since the copy read as zeros. With the copy of a metadata server, `recover` deleted the chunks of all later files.
- **Cause:** a server's record changed only in an activation or a flush, so a later snapshot equalled the directory after a kill. `recover` compared nothing.
- **Fix:** each server durably counts its syncs, and before the call returns a metadata server other than itself durably records the count. Storage servers also store
  the counts that a syncing client has seen, which covers copies of both metadata servers. `recover` compares counts and generations before its first change,
  and accepts a copy only with `--accept-earlier-copy`.
- **No false refusal after a crash:** a server sends a count only after it is durable, and never lowers it. So after any crash each record is at most the server's own count.
  A restore and an earlier release did cause false refusals: see stripefs-job-outlives-restore.md and stripefs-earlier-release-drops-counters.md.
- **What cannot be fixed:** if all servers that took part in the later syncs are copied back to one instant, the 12 directories equal those of a cluster that was killed
  at that instant, which must open. Each further witness costs a sync, and copies of all 12 would still pass.
- **What is open, but could be fixed** (see also stripefs-snapshots-of-two-servers.md and stripefs-file-by-file-copy.md):
  A server that cannot store its count still acknowledges the sync. Only `fsync_dir`, which frees space, needs that; `fsync` could fail, or the count could use the reserve.
- **Rejected:** an unsynced count, because a power loss sets it back as a copy does. Checksums of synced writes in the tables, because a later overwrite or a kill of both metadata servers discards them.
- **Cost:** in `stripefs serve`, each request that syncs adds one sync on its server and one on a metadata server. An `fsync` of n stripes makes 2n + 4 syncs instead of n + 1,
  in six rounds instead of two. With each sync delayed by 20 ms, an append with `fsync` took 133 ms instead of 56 (175 with 10 stripes), an overwrite 79 instead of 47,
  and a `create` with `fsync_dir` 81 instead of 26. With 8 ranks these were 439 instead of 174 (606 instead of 242), 194 instead of 202, and 461 instead of 160.
  On real disks under load, the best of three runs took 1.1 to 2.3 times as long. Recordings have no copies and omit these syncs, so their states are unchanged.
- **Test:** `stripefs/sync_count_test.go`, `TestCopyWithoutRecordOfItsAgeIsRefused`; case `stripefs/snapshot-of-running-server-is-accepted`. Each test that recovers a `faultyCluster`
  requires that no disk counts as a copy.
