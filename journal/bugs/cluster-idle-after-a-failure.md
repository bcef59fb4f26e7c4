# Units waited beside an idle worker

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** after one transient failure, a job used that worker no more, and stalled for 2 minutes when the other died. An error waited as long for
  a worker that had exited on SIGTERM.
- **Cause:** the avoidance of a worker and the wait for a lost one applied to all units of the job, and a stopped worker counted as lost.
- **Fix:** only a unit that has failed waits for an absent worker, and never for a stopped one. The others pass it, and avoid a worker only after two
  failures in a row or a missing program.
- **Test:** cases `cluster/one-failure-idles-the-job` and `error-waits-for-a-stopped-worker`;
  `TestUnitsThatNeverFailedRunOnAWorkerAfterItsFirstFailure`, `TestErrorDoesNotWaitForAStoppedWorker`.
