# The snapshots of a storage server and a metadata server were accepted together

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** after an `fsync` of 10 stripes, earlier snapshots of the file's metadata server and of one storage server were accepted, and served stale bytes.
- **Cause:** only the file's metadata server recorded the count of a storage server.
- **Fix:** the exchange that confirms a sync of chunks also goes to the other metadata server and to each storage server of the sync, which durably record all its counts.
  One current directory among those servers then refuses the snapshots of the others.
- **What cannot be fixed:** snapshots from one instant of all servers that have taken part in any later call. The other directories have not changed since, so the 12 equal those of a
  cluster that was killed at that instant, which must open.
- **What is not covered:** a server that took part only without a sync records nothing. So snapshots of both metadata servers are accepted if only `fsync_dir` has followed them.
  A record on a storage server would make each `fsync_dir` wait for that server.
- **Cost:** an `fsync` of n stripes makes n + 1 more syncs (one if n is 1), concurrently with an existing one. It also needs the other metadata server if nothing has changed.
  With each sync delayed by 20 ms, one rank is as fast as before. With 8 ranks, an append with `fsync` took 456 ms instead of 390 (507 instead of 437 with 10 stripes), and an overwrite 236 instead of 177.
- **Test:** `TestSnapshotsOfTwoServersAreRefused`.
