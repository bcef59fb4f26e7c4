# A `wait` that spans a restore never returns

Found by a further independent test of the cluster at 0f8e7ff.

- **Showed:** its job was complete.
- **Cause:** the job finished at a revision that the client had seen before the restore.
- **Fix:** after an empty poll, the client reads all its unfinished jobs again.
- **Cost:** one more answer per 10 s without progress.
- **Test:** `TestWaitThatSpansARestoreEnds`.
