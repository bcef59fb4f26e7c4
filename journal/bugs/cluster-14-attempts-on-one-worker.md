# All three attempts run on one worker

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** a job was `incomplete` because the larger workers were drained for 15 s.
- **Cause:** only a worker that was healthy at that moment counted as an alternative.
- **Fix:** a failed job waits up to 2 minutes for a drained, faulty or lost worker.
- **Rejected:** waiting without a limit, since a worker can be drained for good.
- **Cost:** beside such a worker, a unit that does fail by itself takes 2 minutes longer to end its job.
- **Test:** `TestFailedUnitWaitsForAnAbsentWorker`.
