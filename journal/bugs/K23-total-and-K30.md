# The total count, and results past a budget (open)

From the project's own records. [K24-uncounted-work.md](K24-uncounted-work.md) has three methods that failed on the total.

| steps of `usage/K23` | 12 | 20 | 28 | 36 | 63 |
|---|---|---|---|---|---|
| subproblems | 24,566 | 85,179 | 528,472 | 2,947,472 | no end in 32 core-minutes |

- The work is counted, and divides into short units. A budget would leave a correct job without its total, and so without a verdict.
- Rejected on paper: pivots that stay the same for all positions of the metadata servers, so that a cache can share the storage servers' counts. An empty truncate
  leaves the lower pages of all later writes free, so each subproblem still depends on the position.
- The two cases of `usage/K30` had no new attempt. One counts the models of a random monotone formula, which is #P-hard. The other needs one of 7.7e7 sets of eight
  losses, and a check may select that set with any function.
- A budget for the total was considered again, and not built. Any value would take the verdict from a correct job whose count a cluster finishes.
