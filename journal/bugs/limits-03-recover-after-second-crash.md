# Second crashes were judged without `Recover`

Found by the independent test of the cluster at 0f8e7ff. A lock file that `Recover` leaves after a kill passed on every workload with a call.

- Cause: only a workload without calls ran `Recover` on second crashes, and the four start-up scenarios.
- Fix: all workloads do. `Recover` runs on a kill and a power loss after each change. Its changes are compared with those of the
  phases, and the oracle, which is the costly part, runs once per line and deviation. The restarts of a script share the crashes of
  each call site; one oracle run per line in each part took 43% of their time. `kill` now starts from any image. A kill that loses an
  unsynced change is legal, and ends that scenario without a limit, which would now have reached every job of a write-back design.
  Every change of a recovery that removes 4,000 files took minutes, so a line gives crashes only at powers of two after 16 changes.
- Cost: 126 to 190 core-seconds for `Recover` (100 jobs of `night generate --seed 4101`, one run each on a loaded machine), and about 0.1 s per job for the start-up scenarios.
- Test: `TestRecoverRunsAfterSecondCrashes`, `TestStartupScenariosFollowAWorkloadWithCalls`.
