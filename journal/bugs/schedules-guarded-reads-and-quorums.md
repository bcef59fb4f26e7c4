# Waits with two last tests, quorums and heartbeats failed

- **Found by:** the independent tests of timeouts at 3e5df520 and earlier.
- **Symptom:** `FAILED` for a correct wait with two last tests, or with a test of another file; for a quorum with a first read before its loop,
  or results in a message; for a recursion in stages; for a request in each attempt; for a loop
  that needs its result twice; and for a marker that is removed during the last attempt. No verdict for `count < 1000 or fail(…)`.
- **Cause:** a rank that passed the first test counted as tolerating the timeout. The other rules took a shape of the execution for a race, without trying it.
- **Fix:**
  - The interpreter passes the live variables of all frames at a read. If they are the same after a timeout as after a success, the rank learns of the timeout
    only from that read, so its call and result are the ID that no rank may tolerate.
  - A quorum is probed before each change that it has seen. Reads in a message and an equal statement before the loop are no other race. A message
    may differ by results that no condition selects. A recursion ends by a result if it makes fewer attempts than without any change.
  - A timeout is also premature if all ranks succeed once its last attempt waits for the next change, or once the probe extends its limit.
  - An assertion on a counter is rewritten as an `if`.
- **Failed attempts:**
  - The result of the test in `hashMissedTest`, without the variables, passes `stale_input_in_a_stored_listing`.
  - A guard by a loop that uses its counter passes `last_tests_after_computation_with_stop_flag`.
  - An extended limit passes `stuck_wait_after_race_of_producers`, unless the other ranks have no race left.
  - Equal variables alone pass `last_tests_with_result_in_file`, so the rank must also have made the same changes.
  - A quorum of any recursion passes `work_recursion_until_stop_flag`, so it must have one read per round and call `fail` itself.
  - A quorum of a loop without a counter passes `last_listing_of_a_loop_without_counter`, so `quorum_with_list_of_delays` stays a finding.
  - Any read of the polled path before the loop lets a bound cover `quorum_with_first_listing`.
  - Probes before only the first and the overwriting changes pass `assertion_on_count`.
  - [Five more](schedules-timeout-exemptions-were-too-wide.md) were found later.
- **Cost:** two or three executions per class whose `fail` follows a tolerated timeout, one per change that a quorum has seen, and one restart of the search. One encoding of the variables for each of
  up to 256 reads after a timeout.
- **Test:** `last_tests_*`, `two_last_tests_*`, `quorum_*`, `request_in_*` and `wait_*` in `TestScriptsHaveTheirRankErrors`; `TestSearchFollowsTheRuleForTimeouts`;
  `TestRecursiveWaitWhoseStagesHaveEqualResultsIsNoFinding`; `TestMarkerThatIsRemovedDuringTheLastAttemptIsNoFinding`; `TestLimitThatAnExpressionAssertsAddsNoExecution`.
- **Open:** a loop that writes a heartbeat, or has no counter, guards no read. It makes the calls of a work loop with a stop flag. A heartbeat before a
  refused call, and a quorum of markers that `rename` publishes, are findings.
