# A failing restart of 48 ranks never ended

Job 61 of the coordinated night 99013 had its finding, but no complete report after 18,000 core-seconds.

**Cause.** Its 24 groups of ranks each fail alike, and four costs multiplied:

| cost | fix | core-seconds with this and the earlier fixes |
|---|---|---|
| the item of each group evaluated all 24 groups on each recorded execution, and was charged a constant for that | it evaluates its own ranks, and is charged the real work | |
| each position of each rank repeated the recovery | `explore.Prefix` runs it once | over 560, unfinished |
| each of 144 sibling tasks solved their common assumption again | the engine remembers the last one | over 370, unfinished |
| all groups reproduced the failure side by side, and the first outcome outdated the others. The job then evaluated all groups on every execution | a group first only names its failing assertions, and one confirms them before the others. The job evaluates pairs only on the executions that were retained for them | 281, complete |

A completion of the assumptions that ends without rules is now known to later items, which repeated it.

The last fix also ends the second evaluation of the pairs in small passing jobs. Their audit chose its first crashes from that evaluation. It now takes the
first two of eight crash points after which `restart` changes a disk at a new line.

**Tests.** `TestSecondCrashesOfOneGroupCostOnlyItsWork`, `budgets/resumed-download-without-truncate`.
