# Reads of a large ledger

Four listings of 49,000 jobs stopped all commits for 8.7 s and caused two elections, because each copied all jobs under the lock that applies commands. Snapshots,
the list of live blobs, the quota and the web pages did the same.

| change | time under the lock with 500,000 jobs (`BenchmarkPauses`, on a loaded machine) |
| --- | --- |
| A *view* copies only the pointers, and a command saves each job for the open views before it changes it | 2 ms |
| A listing of all jobs has pages of 2,048 | 4 ms |
| Retention updates the indexes instead of building them again | 136 ms |
| The index of results has all equal jobs, so that a removal needs no scan | 114 ms |
| Retention reads the findings of retained jobs only if a cause is a year old | 53 ms, once per minute |

A result no longer waits for the quota's measurement of the whole ledger, but a submission does.

With 100,000 jobs and 200 simulated workers on four cores, a night took 22.5 s without listings and 22.6 s beside four, with no election. The longest time between
two commits was 0.24 and 0.30 s, so the goal of 0.1 s is not shown for a whole cluster.

Immutable jobs were rejected, because the scheduler and three indexes hold their pointers. The default limit is now 500,000 jobs, but jobs of 3 KiB reach the limit of bytes at about 260,000,
which still holds 14 days of a night and 400 commits. Each coordinator's memory peaked at 3 GiB for those 100,000 jobs. More needs the summaries of finished jobs in blobs.
