# The budgets of one unit added up to more than its timeout

Left open by [K24-uncounted-work.md](K24-uncounted-work.md).

- **Showed:** one execution of 16 racing ranks under `causal` had a unit of 497 s. A worker's timeout is 180 s.
- **Cause:** the quota of 120 s took 182 s, because a solver step on large formulas takes 30 to 60 ns and counted as 30. The same unit then explained the result.
- **Fix:** a solver step counts twice in the quota. Another unit explains an exploration of over 10 s. The longest units now take 62 and 137 s, with the same
  two findings; the machine was less loaded, and that run had the short circuit below.
- **Cost:** an exploration with 2 to 4 billion indivisible solver steps now needs `--run-budget` or `crashcut continue`. Exploration results have an optional field `Work`.
- **Tried:** ending each quantifier of the causal oracle at its first counterexample on a whole image. A replay fell from about 0.7 to 0.3 s, partly through the
  load. It was reverted, because an oracle may not depend on `task.IsConcrete`.
- **Still open:** shrinking among unexplorable states replays 350 whole images, and its budget counts images, not their work. That unit can exceed the timeout.
  A lower budget would leave witnesses unshrunk, and so give wrong causes.
- **Tests:** `TestQuotaAllowsForSlowSolverSteps`, `TestCostlyExplorationIsExplainedInAnotherUnit`. `usage/K24-causal-contract` is expected to fail.
