# The scenario budget skipped restarts

Found by the independent test of the cluster at 0f8e7ff. A recovery without its final sync failed with 8 ranks, and passed with 32.

- Cause: past a fixed cost, `runScenarios` left out representatives, and only added coverage.
- Fix: the budget is deleted.
- Cost: with the budgets of limits/04 and 05 deleted too, 126 core-seconds against 134 before (100 jobs of `night generate --seed 4101`, one run each on a loaded machine).
- Test: `TestLastOfManyScenariosRuns`.
