# States on which `Recover` fails passed

Found by the independent test of the cluster at 0f8e7ff. A `Recover` that refuses an interrupted move passed after a checkpoint of 16 ranks, and always in the explicit engine.

- Cause: a budget ended the candidates before the end of the trace. The explicit engine ran only the phases.
- Fix: the budget is deleted. Candidates are told apart by their cut too, and deviations of `Recover` by their arguments. The explicit
  engine runs `Recover` on every image; the differential faults that change a phase therefore remove `Recover`. The class engine
  still runs it on representatives: as one lazy task it would multiply the results of all files.
- Cost: see limits-01-scenario-budget.md.
- Test: `TestRecoverRunsOnTheLastMoveOfALargeTrace`, `TestExplicitEngineRunsRecover`.
