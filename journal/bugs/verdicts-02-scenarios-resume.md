# One abandoned step ended the save scenarios

Found by the independent test of the fixes after 0f8e7ff. A library that never pruned passed after `setup` had renamed the directory.

- Cause: `save-again` and `save-later` skipped a directory with any abandoned step.
- Fix: they resume with the next durable step, and require nothing of the abandoned ones.
- Cost: such workloads run two more scenarios.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`, `TestSaveAfterAnAbandonedStepPasses`.
