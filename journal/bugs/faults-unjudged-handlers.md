# `--faults` passed error handlers that it had not run

- **Found by:** the independent test of stripefs, and that of usage, at 76ef93c.
- **Symptom:** a handler of over 1,000 calls, one with an invalid argument, and one with a race were all `PASSED`.
- **Cause:** the limit for polls on a dead rank counted all calls, also of a single rank, and left no mark. `getDamage` took every errno for a result
  of the fault. The verdict ignored that a fault has one schedule.
- **Fix:** only reads and refused calls on names count, only with several ranks, and the kill is a bound of the verdict. `EINVAL`, `EBADF`, `EFBIG`,
  `ENAMETOOLONG`, invalid options of `Save` and panics of the Go runtime are findings. A handler in a job of several ranks is a bound too: its
  schedules are not searched.
- **Then:** the ranks take turns from the fault on, in both orders, which finds the race of the case. A handler with another placement is a bound too.
- **Then:** a handler that tests and then acts still passed, because two orders never run another rank between its calls. Each order now has one
  preemption per line whose request conflicts with another rank's, if one of the two lines makes no request in the baseline. That gave eight short scripts
  1 to 3 times the executions with turns (`TestErrorHandlerIsPreempted`). Pairs of other lines are left out: their number grows with the whole script.
- **Then:** the independent test of builds at e6d85558 had no verdict for a plain handler of 12 ranks (`handler-preemptions-cost-50-times`). Any two requests to one
  server conflicted, and each rank had its own preemptions. Now the paths must be equal or one above the other, and a line has one preemption for all ranks, so their
  number is bounded by the script's length (`TestHandlerPreemptionsFollowPathsAndIgnoreTheRankCount`). A race through a handle of a renamed file gets none.
  Its script takes 12 core-seconds for 6 ranks and 45 for 12, with no preemption.
- **Failed attempt:** no preemption before an `fsync_dir`, which saves up to nine tenths of the executions. The independent test of reductions at 4b62ab6b then lost a file
  without a finding (`handler-race-with-fsync-dir-is-missed`). With an `fsync_dir` in its handler, the script above takes 69 core-seconds for 6 ranks and 277 for 12.
- **Still open:** a complete search of the schedules and placements. The position of a fault holds only in the schedule of the baseline, and the contract graph has no failed calls.
- **Cost:** a handler that never ends runs up to the limit of 250,000 calls, for about 20 s.
- **Test:** `TestErrorHandlersAreJudged`, `TestPanicDetectorFindsOnlyPanicsOfTheRuntime`; cases `stripefs/long-error-handler-is-killed-and-passes`,
  `stripefs/invalid-call-in-error-handler-passes` and `usage/fault-race-passes`.
