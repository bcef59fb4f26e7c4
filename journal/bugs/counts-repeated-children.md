# Simplifying a term of a count took exponential work

Found by a run of `bench/shapes` at 96954ca, with seed 37.

- **Showed:** under `causal`, a unit of the tally with a budget below one second ran for over two minutes in `simplifyTerm`.
- **Cause:** nested conjunctions are flattened, and only identical pointers counted as repeated children. Each level makes restricted copies, so their number doubled.
- **Fix:** a term keeps one child per key.
- **Cost:** counts are the same. The work differs, and with it the lower bounds of a job that is over the tally budget.
- **Test:** `TestSimplifiedTermHasNoRepeatedChildren`.
