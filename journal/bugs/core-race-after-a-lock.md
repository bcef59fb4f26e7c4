# A race after a lock, or beside a polling rank, does not take place

Found by the independent test of the core at 96954ca, as two bugs.

- **Showed:** a read of a file that another rank rewrites in place passed if the ranks had retried a `mkdir` as a lock before, or if a third rank waited for a flag file.
- **Causes:** a race named a call by the number of earlier ones, refused ones included. Any rank that polled or slept also released the held call.
- **Fix:** the retries of a refused call do not change later segment IDs, which now include the call site. A waiting rank outside the race's own calls releases
  nothing while some rank has made a disk call since its previous wait.
- **On the way:** stable IDs alone did not find the first bug, because the reader's wait for the lock released the writer.
- **Limit:** a planned race that does not take place is still not reported, since most such races are impossible.
- **Cost:** four correct racing programs need as many recordings as before, and one needs fewer.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/race_after_lock` and `/polling_third_rank` in `cmd/crashcut`.
