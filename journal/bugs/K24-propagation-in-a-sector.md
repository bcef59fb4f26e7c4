# The causal oracle's work within a sector was not counted

Found with shape 94 of `bench/shapes`: 499 overwrites and truncates of one sector under `causal`. Its exploration had not ended after 18 minutes.

- **Cause:** 92% of the time related the ranges of the sector to each other, without a disk call or a solver step.
- **Fix:** each content charges that work once per exploration, through a query, so the memo of a reused process does not change the result.
  The exploration ends at its quota, after 151 s on a loaded machine.
- **Open:** shrinking among its unexplorable states is bounded only in images; see [K24-budgets-of-one-unit.md](K24-budgets-of-one-unit.md).
- **Cost:** an exploration with over two minutes of such work needs `--run-budget`.
- **Test:** `TestPropagationInASectorCountsAsWork`.
