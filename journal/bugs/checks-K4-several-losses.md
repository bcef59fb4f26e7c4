# A `restart` whose data depends on several losses passed

This is the remainder of checks-K4-all-cuts.md. One line wrote a state that cannot be resumed only if exactly two of six files were complete.

- Cause: a class was a call stack, whatever it wrote, and no representative lost several chosen calls.
- Fix: the first 64 distinct offsets and values of a write have classes of their own. Up to 1,000 combinations of whole calls, in all
  or per independent rank, are all searched. The relaxed graph keeps the coarser classes, because each would get its own schedules.
- Open: data that is copied from files has a value per set of lost sectors, so it has no such class, and neither has a `restart` that the
  lazy evaluator abandons. With 11 unsynced calls, `TestRestartThatCopiesSeveralOfManyLossesDoesNotPass` shows it. An exact search needs second
  crashes on lazy disks; see life-cycle.md.
- Cost: within the noise for the 20 jobs with a `restart` among 100 of `night generate --seed 4101`.
- Test: `TestRestartWhoseDataDependsOnSeveralLossesDoesNotPass`.
