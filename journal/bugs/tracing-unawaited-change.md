# With --server, a sync covered changes that its caller had not waited for

- **Found by:** an earlier independent test; it was a known issue.
- **Symptom:** `cp a b & sleep 1; sync; echo saved` passed, and failed with `--stripefs`.
- **Cause:** a server's events are totally ordered, and a sync covered all that had returned before it began.
- **Fix:** each process also carries the latest change per server that it has made or waited for. The later ones are in the sync's `concurrent_count`.
  That only adds crash states. An `O_CREAT`, `O_TRUNC` or `fallocate` that finds its work done counts as a wait for that work.
- **Cost:** a wait that `trace` does not model, such as polling a file's time, now gives a false finding before a sync on one server too.
- **Still open:** a later change by the caller covers all earlier ones (`TestChangesOnOneServerAreOrderedOnlyByWaits`). That needs several schedules of one disk.
- **Test:** `TestSyncCoversOnlyAwaitedChanges`. Correct programs with `wait`, pipelines, `xargs -P`, `make -j`, polling, multiprocessing and MPI still pass.
