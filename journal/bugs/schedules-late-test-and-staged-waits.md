# A later test hid a race beside a wait, and waits in stages or under a lock failed

- **Found by:** the independent tests of schedules at 1f1312d6 and dda5e7df.
- **Symptom:** `PASSED` for `wait(…) or has_input or fail(…)` if the rank tests the awaited file again afterwards. `FAILED` for a quorum, for a poll that
  takes a lock in each attempt, and for a recursion over pending names (`correct-wait-in-two-stages-fails`).
- **Cause:**
  - The later test fails too if the result is missing, so no rank ended without an error and without the result.
  - A timeout with any results counted as tolerated if one with the same calls was.
  - The probe delayed the read, while the rank held the lock that the writer needed.
  - A last stage with one attempt showed no limit, and the change that had ended an earlier stage counted as a race.
- **Fix:**
  - A rank that gets the result from a test that also follows a success has gone on without it until then. That refutes the errors that precede each
    such test, and no others.
  - A race that is independent of the results also occurs with those of the tolerated timeout. So if only a timeout with other results is tolerated, the
    results decide the error, and a probe withholds the changes that the loop has seen. A quorum then fails too, and an assertion on a sample does not.
  - A probe delays the whole last iteration, and all ranks must then end without an error.
  - A second probe for a hidden limit gives the last results to the first retry. The original must have made as many attempts as each probe.
- **Failed attempts:** the second probe alone passes a grace period that shares its `fail` with the limit (`hidden_limit_shares_fail`).
  Ignoring tolerated timeouts with other results passes `assertion_on_last_listing`.
- **Cost:** one execution per class in which a rank gets the result after its timeout, and one per class with an unrecognized limit or a poll under a lock.
- **Test:** `stale_input_before_*`, `quorum_poll`, `poll_under_a_lock` and `recursion_on_pending_names` in `TestScriptsHaveTheirRankErrors`;
  `TestErrorIsExemptOnlyIfALongerWaitAvoidsIt`.
- **Open:** an ID of all timeouts of a rank, or of the
  number of its earlier waits, would pass two mirrors and a final save, but also a race that decides whether the rank makes the other wait.
