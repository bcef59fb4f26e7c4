# A narrow footprint hid a race of several preemptions

- **Found by:** the expected-failure test that the fix in builds-races-test-the-graph.md left.
- **Symptom:** a build whose changes of names did not declare the listing was `PASSED`, because no recorded race failed.
- **Cause:** only the program's verdict tested the footprints.
- **Fix:** before the search, each read of the first schedule is repeated after each request to its server. If its response changes although no footprint since conflicts
  with it, requests of those two shapes conflict in the whole search. More conflicts only add schedules, so a harmless change, such as a replica that becomes
  clean, costs time and gives no finding.
- **Cost:** up to two more recordings of at most 1,024 steps per unit that searches the schedules of several ranks. [Conflicts between changes](builds-footprint-audit-changes.md) have their own entry.
  A read that only another schedule makes is still tested only by the races.
- **Test:** `TestNarrowFootprintHidesNoRaceOfSeveralPreemptions`.
