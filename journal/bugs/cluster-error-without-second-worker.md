# A faulty worker confirmed its own error while the other was away

Found by the independent test of the operations at 298be44.

- **Showed:** one of two workers had a limit on file sizes, and the other restarted or was drained. Correct jobs ended in `error`.
- **Cause:** only failures waited for an absent worker. The second attempt after a withheld error needed another worker that was healthy at that moment,
  and on which the job had never failed.
- **Fix:** it waits up to 2 minutes per job for any other worker, also one that an earlier leader knew. A worker's choice among the first jobs also skips those that it must not run.
- **Cost:** if all other workers are drained or were just lost, the error of an invalid script takes up to 2 minutes.
- **Test:** `TestErrorWaitsForTheOtherWorker`.
