# Explorations and projections had no bound on their work

From the project's own records (`causal` on 16 racing ranks) and the independent test of the cluster (a `restart` of 90 CSV rows) at 0f8e7ff.

**Showed.** Neither job had a result after minutes, and single units outlasted the timeout of a worker.

| cause | fix | test |
|---|---|---|
| Under `causal`, each predicate on one range of a sector branched on all its other ranges, and the solver related them each time | One query per range reads the whole sector, and the propagation is memoized per content. 12 overwrites take 12 million solver steps instead of 343 million | `TestRangesOfOneSectorShareItsExploration` |
| The run budget counts neither solver and interpreter steps nor functions. One query of the CSV job took 106 s of work in 338 runs | An exploration has a quota of 120 s of logical work, which grows with the run budget. The rest is unexplorable with its line, and can be continued. Each later phase gets a sixteenth | `TestCostlyWorkEndsBeforeTheUnitTimeout` |
| Parts divided again, and each new part repeated up to 110 s of queries | A part whose task has spent a sixteenth of the quota on queries keeps its paths | `TestPartWithCostlyQueriesIsNotDividedAgain` |
| The projection of the causal failures onto states did not end in 9 minutes | It has a budget of steps. Past it, a finding counts only its witness, and a superset of its states is over the tally budget | `TestFailurePastTheProjectionBudgetKeepsItsFinding` |
| The search for witnesses had a budget per class only, and took over 200 s | After the first witness, all searches share about 15 s, and later ones are short. A class that stays undecided is unexplorable | `TestSearchesShareOneBudgetAfterTheFirstWitness` |

**Why the lazy check of the CSV job gives up.** `len` of the `join` enumerates, so `restart` leaves many versions of the file. In a profile, 24 of
29 s were solver searches for overlong rows in `split`, and 15 of those asked whether a sync excludes half of a row's lengths.

**What failed.** Evaluating the states of the lazy `restart` before those of the stock one changed nothing. A charge per function was not built: the
causal phase has thousands of functions of under a second each.

**Cost.** An exploration with over 120 s of indivisible work, which could pass within the unit timeout, now needs `crashcut continue` or
`--run-budget`. The quota is per unit, so what it leaves depends on the division, which depends on the job alone. No format changes.

**Still open.** Both jobs end with two findings and leave states unexplorable: the CSV job after 16 minutes on one loaded core, and one execution of the
causal job after 5.5. Each still had a unit of over five minutes. In the first, solver steps took three times their weight. In the second, one unit
explores, explains and replays whole images, and each has a budget of its own.

**The total count** (`usage/K23`) still has no budget, because a correct job would then have no verdict. It does not delay findings. Each position of the
metadata servers repeats the counts of ten storage servers, about 1.5 s. The factor graph did not finish in 90 s of work, nor did pivots on the modules that
connect servers in 40 s, with or without a cache of components. None was kept.
