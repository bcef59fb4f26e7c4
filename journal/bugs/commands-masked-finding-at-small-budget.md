# A small `--run-budget` drops a masked finding

A lead of the independent test of the cluster at 96954ca.

- **Showed:** with `--run-budget 60`, a job had one of its two findings and no unexplorable state, so `continue` added nothing.
- **Cause:** the search past a `fail` had a 64th of the run budget, here one run.
- **Fix:** it has at least a 64th of the default budget. Past that, `coverage` still lists the finding as one that can hide others.
- **Cost:** a budget below the default no longer shortens this search.
- **Test:** `TestSmallRunBudgetHidesNoMaskedFinding`.
