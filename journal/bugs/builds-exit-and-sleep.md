# A build that exits in recovery, or sleeps for a stale lock, had no verdict

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** `os.Exit` in recovery ended the target's process, and the job was `UNKNOWN`. A `Save` that polled every 100 ms for a lock
  which a crash had left needed 33 minutes per scenario to reach the limit of 20,000 exchanges.
- **Cause:** tasks and scenarios run in the target's process, with its exit and its real clock.
- **Failed attempt for the exit, which stays open:** a target replaced the first instruction of `syscall.Exit` by a jump to a panic. That was undone: a recovery that
  recovers from panics then hides its exit, which turns a missing verdict into a false pass, and it worked only on amd64 with writable code.
- **Fix of the wait:** after 2 s without a change, a scenario is discarded, and runs again on a new image in the virtual time of `testing/synctest`. That clock starts at the
  real time, and each exchange advances it. The limit on exchanges is the same in both runs, so the load decides only which clock runs, and a lock that expires after an hour passes.
  A caller that retries after any error panics at twice the limit.
- **Rejected:** a limit in real time, or sleeps that return at once, would fail a correct library whose lock expires. Virtual time for every scenario would end a library with a
  lazily created package-level channel, which cannot be shared between two such clocks.
- **Failed attempt:** cancelling the recording. Its ranks unwind by errors, which a poll can ignore.
- **Still open:** the lazy evaluator replays a `Save` of the script's `restart` once per call, on the real clock and without that limit. The executions of `--faults` also use the real clock.
- **Cost:** 2 s per waiting scenario and unit. Its witness is confirmed in memory instead of real directories. Targets link package `testing`.
- **Test:** `TestExitOfRecoveryIsAFinding` (an expected failure), `TestSaveThatWaitsOnTheRealClockHasAVerdict`; the case `builds/save-that-waits-after-a-crash-hangs-the-job`.
