# A rename abandoned the next checkpoint step

Found by the independent test of the fixes after 0f8e7ff. A library that lost an acknowledged step passed if rank 0 had archived the directory while the other ranks waited in `Save`.

- Cause: the rename abandoned every step that a rank had entered.
- Fix: only steps with a file can be abandoned, and a call of `run` never joins a step of `setup`.
  Reusing the archived number then gave a false finding, so such a step counts as started from its first change of a file.
- Cost: none.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`, `TestSaveAfterAnAbandonedStepPasses`.
