# A large further execution got no restart

Found by the independent test of the cluster at 0f8e7ff. The mutant `intent-removed-first` passed once the moved file had 12 MB.

- Cause: the paths of recovery were not explored above 5,000 nodes, and their run and solver budgets ended silently.
- Fix: no node limit. The paths use `--run-budget`, and a path without a representative is unexplorable, where a test expected only coverage.
  That made 500 correct truncates UNKNOWN, until the test for the effect of a `Trim` became a query.
- Cost: see limits-01-scenario-budget.md.
- Test: `TestRecoverRunsOnTheLastMoveOfALargeTrace`, `TestUndecidedRecoveryPathIsALimit`.
