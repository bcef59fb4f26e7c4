# Each patch of the test for a second cause of an error opened another hole

- **Found by:** the independent tests of schedules at a47af49d and e18f0732.
- **Symptom:** `PASSED` for a race of another rank beside a wait, for a loop that samples or reads until two results agree, and for a refused call that a
  stop flag skips. `FAILED` for a correct poll by recursion on a slice, for a last test of two markers, and for a race that decides between failing and
  waiting again.
- **Cause:** one execution had to tell whether its error needed a race besides the timeout. It guessed from the syntax, and from further executions that
  reversed selected races.
- **Fix:** an error needs a race exactly if another schedule has the same timeout and no error, and a complete search has that schedule. So each class
  reports the timeouts that excused an error and those that a rank tolerated, and the search restarts once a timeout is in both sets. A sampling loop
  tolerates its own end, so it needs no test of its own, and each recursion that repeats its results can count as a wait. Only a bounded search, which may
  lack the other schedule, still reverses races, and applies the same predicate. A refused call is exempt only if a successful wait leads to it too.
- **Failed attempts:** an ID without the results of the last iteration takes a success in the last attempt for a tolerated timeout. Testing only the
  last timeout of a rank for a later change fails a correct script that waits twice for one file.
- **Cost:** one restart of the search per timeout that hid a finding. One execution per class with a refused call after a timeout, and up to two per
  class in which a rank gets the awaited result after its timeout.
- **Test:** `TestSearchFollowsTheRuleForTimeouts`; `refused_call_*`, `final_test_*`, `*_stale` and `*grace_period*` in `TestScriptsHaveTheirRankErrors`; the cases
  `timeout-hides-a-race-of-another-rank`, `unrecognized-limit-makes-a-timeout-a-finding` and `final-test-of-two-markers-is-a-finding`.
- **Open:** a correct poll without a numeric limit can be a finding if it precedes another loop. Only the last retries are probed for a hidden limit.
