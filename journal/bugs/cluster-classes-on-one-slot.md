# On one slot, each unit of an interactive job waited for a turn of a long batch unit

- **Found by:** the project's own records.
- **Symptom:** ten units of 0.1 s took many minutes, because the turn of the batch unit doubled before each of them.
- **Cause:** the classes alternated by grants, and not by time.
- **Fix:** when the last lease of a class ends while both have jobs, the other class wins ties for as long as that lease has lasted, up to 40 s. A class keeps the doubled turn
  for its next units. A developer's first job in a class resets both, so it waits for no turn of earlier units.
- **Failed attempt:** equal time without the kept turn. Each unit of 5 s lost 6 s to two preemptions, the other class got as much again, and
  `TestInteractiveJobsDoNotStarveANight` failed.
- **Cost:** while both classes stay busy on one slot, a further job can wait for a whole unit of the other class.
- **Test:** `TestInteractiveJobKeepsTheOnlySlotBetweenItsUnits`, `TestClassesShareTheTimeOfOneSlot`, and `TestSlotsOfEachEngineAreSharedSeparately` without its exception for one slot.
