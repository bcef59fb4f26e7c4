# A restart of an engine's last worker ended its queued jobs

- **Found by:** the independent test of the cluster at 1c6f4ab2, as `worker-restart-ends-queued-jobs-of-its-engine`. That case takes 150 s, and is not in the repository.
- **Symptom:** during an upgrade, the only earlier worker was absent for 6 s after SIGTERM, and 911 of 1,000 jobs became `incomplete`.
- **Cause:** the 2 minutes without a worker were measured from the job's latest grant. Only the wait for lost workers covered a departure, and it skips stopped ones.
- **Fix:** the scheduler records the latest contact with a removed worker of each engine, and measures from the later of the two times.
- **Cost:** none.
- **Test:** `TestQueuedJobOutlastsARestartOfItsEnginesLastWorker`.
