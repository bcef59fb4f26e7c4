# Three races passed for timeouts, and two ordinary waits failed

- **Found by:** the independent test of schedules at 7a74626a. All are regressions of 8d9f9050 and b6b441bc.
- **Symptom:** `PASSED` for a refused call after a work loop with a stop flag, for a race after a wait whose result the rank keeps in a file, and
  for an assertion in the condition of a quorum. `FAILED` for a wait for a stable size, and for a second round of waits.
- **Cause:**
  - Any change in a loop counted as a heartbeat, if the loop had read the path of the refused call.
  - The changes before a guarded read were compared without their data, offsets and destinations.
  - A quorum was probed only at the prefixes of one order of changes, with any condition, and even if it had seen a temporary file.
  - The success of a wait for two equal results has an inferred timeout. It had the ID of the real timeout with those results.
  - Any other variable at the next wait counted as lost work, even the record of the timeout. So did a change that the next round repeats.
- **Fix:**
  - The exemption for heartbeats is removed, and a quorum may again see no transient state.
  - Changes are compared with all arguments, and labels by their number.
  - A bound of 2 also covered two errors of that test's scripts and of earlier ones. So the probe with a higher limit must end its loop by a result,
    and only a complete search exempts a read before the loop of a quorum.
  - The message of a quorum may differ only if its condition is one plain value, or a comparison of two.
  - An inferred timeout has an ID of its own for its results.
  - Only a change of a file that the rank never makes is lost work.
- **Cost:** three scripts have their wrong verdicts of b8e0d463 again. `heartbeat_before_refused_call` and `markers_by_rename` are findings, and a work loop
  that waits in each step and keeps its results in variables passes. A bounded search also reports `read_before_loop` again.
- **Test:** `work_loop_with_stop_flag_*`, `last_tests_with_result_in_*`, `last_tests_after_saved_computation`, `quorum_with_assertion_*`, `wait_for_stable_size*` and
  `wait_rounds_with_*` in `TestScriptsHaveTheirRankErrors`; `TestBoundCoversAnErrorThatResemblesATimeout`.
- **Open:** `TestRaceAfterAWorkLoopThatWaitsAndKeepsItsResultsInMemoryIsAFinding`. Its list of results has the role of the counter in
  `wait_rounds_with_timeout_count`, and both make the same calls, so a comparison of variables fails both.
  `TestBoundedSearchOfACorrectWaitHasNoFinding`: a bounded class takes the timeout of the first round for tolerated, probably because `findLateResult` has no
  accesses for its erased attempts. b8e0d463 has that only if the limit is an `if`. Not tried.
