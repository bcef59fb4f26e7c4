# A `Save` joined a moved step

Found by the independent test of the last fixes to the oracles before 298be44. A correct script got a finding if it moved a step
of `setup` through a path, and then saved the same number there.

- Cause: `addCall` took the call of the first rank for a further rank of the moved step, which `setup` had saved with one rank.
- Fix: a moved step accepts no call.
- Cost: none.
- Test: `TestSaveAfterAnAbandonedStepPasses`, `regressions/07`.
