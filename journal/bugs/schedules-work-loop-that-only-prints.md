# A loop that only prints and tests a stop flag passes for a wait (open)

- **Found by:** the independent test of schedules at 7a74626a. b8e0d463 finds the race.
- **Cause:** since 8d9f9050 a wait guards a later read if the rank reaches it in the same state. This loop makes the calls of a wait that logs each attempt.
- **Why it stays:** without that rule, each correct wait with two last tests is a finding.
- **Test:** `TestRaceAfterAWorkLoopThatOnlyPrintsIsAFinding`, expected to fail.
