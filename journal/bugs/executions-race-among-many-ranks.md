# A write that races with a truncate passes among many ranks

Found by running the mutants on 32 ranks at 96954ca: `write-ignores-generation` passed.

- **Causes:** the 30 other writers could run after the interrupted one, and repair its data. The oracle also skipped a write that another one overlaps.
- **Fix:** if a third rank has the same conflict, each interruption of one change by another also runs after all other ranks. The oracle judges a write beside equal, durable ones.
- **On the way:** judging all races of commuting calls did not find it, and neither did the schedule alone. Holding the inner call instead of the outer one
  left 30 ranks retrying the truncate's lock for 216,000 events.
- **Open:** overlapping writes of different data are still not judged against the truncate.
- **Cost:** one more execution per such interruption.
- **Test:** `TestServerRaceIsFoundAmongManyRanks` in `test/mutants`.
