# A build behaved differently because its servers and ranks share a process

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** a package-level cache made a broken library `PASSED` and a correct one `FAILED`. `log.Fatal` left a job without a verdict. A `Save`
  that polled for a stale lock exhausted the memory.
- **Cause:** further executions, restarts and tasks run in the process of the target, with one copy of each variable, and a scenario had no limit on
  requests.
- **Fix:** a job records its first execution twice, and refuses the build if the kinds of events differ. `log.Fatal` panics in a target. After 20,000
  exchanges without a change, the requests of a `Save` in a scenario fail.
- **Still open:** a correct build with such a cache is refused, and gets no fresh state: that needs a process for each server and rank of every
  execution. [Exits and sleeps](builds-exit-and-sleep.md) have their own entry.
- **Cost:** one more recording per job.
- **Test:** `TestPackageLevelStateIsRefused`, `TestVerdictOfAChangedBuild`; cases `builds/process-state-skips-the-code-of-a-restart`,
  `builds/process-state-fails-a-correct-library` and `builds/exit-of-the-build-gives-no-verdict`.
