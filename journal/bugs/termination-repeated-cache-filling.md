# Each part of a loop filled the same cache again, and then divided again

- **Found by:** the independent review at 76ef93c, as the case `unsynced-truncate-cycle`.
- **Symptom:** 500 unsynced overwrites with truncates, or 300 unsynced rewrites of a growing 1 MB file, had no verdict after 200 core-seconds.
- **Cause:** the first long read of a file explores all versions of all its sectors, and the later ones use those cached queries. The forecast took that index for a typical one and
  divided the loop. Each part then began with the same work, and divided again, to a depth of 5.
- **Fix:** after an index with over a quarter of a second of queries, two more run. If they are 16 times cheaper, its work counts as the setup of each part, and the loop is divided only if
  the rest has three times that work, or would exceed the quota. The division affects no verdict.
- **Cost:** a loop of costly indexes runs one more before it divides. The truncates take 120 core-seconds, which still grows with more than the square of the steps.
  The rewrites pass in 430 core-seconds, and would in 92 without any division.
- **Test:** `TestLoopWhoseFirstIndexFillsTheCacheIsDividedOnlyForMuchOtherWork`, and the case.
