# The first races of each conflict ignored the budget

Found with shape 7 of `bench/shapes`: 64 racing ranks under `causal`. Its selection was one unit of over 15 minutes.

- **Cause:** the recorder judged up to 224 such races, for up to 8 s each. Only the races of loops and branches stopped at the run budget.
- **Fix:** these stop there too, with a limit that names the line.
- **Cost:** such a job can lack the findings of the later races until `--run-budget` is raised. It had that limit before, from the races of its loops.
- **Test:** `TestRacesOfConflictsEndWithTheBudget`.
