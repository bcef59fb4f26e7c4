# Two correct programs are UNKNOWN (open)

Found by the independent test of the core at bccd09f.

| program | cause | why it stays open |
|---|---|---|
| a `restart` that calls `io.checkpoint` (`usage/restart-saves-checkpoint`) | The real `Save` and its pruning run in one task, on each combination of the leftovers of two crashes. They are 79% of a profile | A lazy `Save` would be a second implementation of the library, and would not judge the real one |
| 6 ranks that claim 20 tasks by `rename` (`usage/work-queue`) | Each other winner of a task is a new outcome. 850 were judged with second crashes, until the budget of the selection ended | That is one work unit, so a higher default would exceed its timeout. Treating winners as equivalent would pass a bug that needs a particular one |
