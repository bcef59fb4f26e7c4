# A monitor passed for a quorum, a later test hid a race, and a marker barrier lost its pass

- **Found by:** the independent test of timeouts at 16f71d23.
- **Symptom:** `PASSED` for an assertion on the last sample of a loop that no result ends, or that sees a truncation (`quorum-rule-passes-a-race`), and
  for `wait(…) or has_input or fail(…)` with a listing or a further test before the `fail` (`later-test-still-hides-a-race`). `BOUNDED` for two marker
  barriers of 4 ranks (`marker-barrier-loses-its-pass`).
- **Cause:**
  - Each `fail` that also followed when the loop saw no change counted as a quorum.
  - Any later read of a related path counted as the test that makes up for the timeout.
  - The test for a work loop cost one execution for each rank that had timed out in a class, which exhausted the run budget.
- **Fix:**
  - A quorum is a part of the final result of a wait. So its loop must end early and without a timeout if the other ranks run first, and no change that it
    has seen may be overwritten. The probe without those changes must have the same message, since one `fail` can also report an assertion.
  - A later test counts only if the rank also makes it in that probe. A rank that gets the result late has tolerated the timeout through each call before
    that one, so the IDs name the last test that has missed. Without such a test, a timeout with other results counts as it does without a late result.
  - A complete search tests no further rank for a work loop once a class has a wait that has missed a change. It also has the class in which that wait goes
    on, and so in the end one without a premature timeout, in which each rank is tested. A bounded search may lack that class, and tests all ranks.
- **Cost:** the two barriers pass in 12 s of CPU time, and in 7 s on dda5e7df. There is one execution more per class in which a rank that is not tested for a work loop reads the awaited path again, or has a quorum.
- **Test:** `last_*_of_a_monitor`, `quorum_*`, `stale_input_*` and `work_loop_beside_a_wait` in `TestScriptsHaveTheirRankErrors`;
  `TestClassOfAMarkerBarrierHasAtMostOneProbe`.
- **Open:** a wait for an optional member that never comes (`wait-for-an-absent-member-is-a-work-loop`). No result ends it, so it makes the calls of a
  loop that tests a stop flag and then needs an input for which nothing waits.
- **Caused by this fix:** a correct wait with two last tests was `FAILED`; see schedules-guarded-reads-and-quorums.md.
