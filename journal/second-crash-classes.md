# Second crashes of a script's restart, and masked findings

## Problem

At 36b1068 `examples/restart_journal.star` passed without its restart's `fsync`, at 4 KiB and at 32 MiB. Candidates were merged by
state, which dropped their marks. They covered two occurrences of a call site, and a budget or any other finding ended the search
with a coverage line.

## Options

| option | result |
| --- | --- |
| Run `restart` on a whole image after every call | Not built. 2,000 calls with 3 kinds of loss at 5 ms are 30 s for a job of median size. |
| The earliest and the latest member of each class of `restart` | Wrong. In the earliest the update is not yet promised, and in the latest the replayed data is durable already. The bug shows only in between. |
| Members of each class at the first and last call of each line of `run`, with three kinds of loss | Chosen. The solver decides membership without an image, and members with equal recovered images and marks run once. |

The test enumerates all pairs of crashes of random scripts, by recording each restart as a script of its own. On 700 scripts, of
which 105 have a failing pair, the search agreed on all: without its exhaustive stage when the check forbids every outcome that only two
crashes give, and with it when the check forbids one such outcome.

Torn data is the third kind of loss because a restart that removes a marker before an incomplete file passes on a whole file and on an empty one.

## Cost and parts

A job has 20 to 150 required representatives, of 3 ms to 2 s each, about in proportion to its data (loaded machine, single runs). Together
they took up to 20 s in the unit that explains an execution. They now go to child units with an estimated cost of 0.3 s, which split again
if that was too low. One representative cannot be split, so a job of over 200 MiB still has units of several seconds.

- A part starts with an oracle that has not seen the first trace. A torn file can hold a SHA-256 whose preimage only that trace has, so the
  first version left such jobs unexplorable after minutes. A part now explores the classifier first where SHA-256 occurs.
- Hashing each image to merge equal ones, and one replay to estimate the cost, each took 40% of a large part. Only small images get them.
- Every part that had a finding shrank its first crash. Doing that once, in the join, took two broken jobs from 168 and 200 core-seconds to 96 and 75.
- Dropping the first or the last call of each line would halve the cost. It was rejected, because it gives up coverage.

## Critical path of `log_truncation`

Seconds, from single runs on a loaded machine. Jobs are named by night and index.

| change | measured part | before | after |
| --- | --- | --- | --- |
| the classifier omits a predecessor that another call always follows, instead of proving its class empty | 3005-153, root of the search | 8.2 | 2.4 to 3.8 |
| the flows of one call are not each other's predecessors | 3004-159, classifier | 1.6 | 1.1 |
| members are solved on the residual of their class at the cut, and a family without one is scanned once | 3004-020, boundary members of two searches | 1.9 | 1.0 |
| a part that lacks a CRC's preimage runs the classifier before it runs the whole check | 3004-020, all such runs | 7.3 | 4.3 |
| a check that computes CRC-32C starts in shards, at 3 more in total | 3004-159, critical path | 6.9 | 4.0 |

An early exit in the score of a bisection's separator gives the same pivots, and its gain was within the noise.

Together, as medians of three alternating runs, the critical paths of 3005-153, 3004-159 and 3004-020 went from 9.0, 6.4 and 13.9 to
3.9, 4.3 and 10.6. Their totals went from 20, 26 and 36 to 20, 27 and 43, because each shard repeats `restart`; without shards the last was 33.

Open: a failing job such as 3004-020 runs its exploration, search root and parts in sequence, and then those of a fix trial.
Each member also reads and hashes the logs of all ranks twice, including those that its restart does not change.

## Masked findings

| option | result |
| --- | --- |
| Only count the states that stop at an accepted `fail` | The second bug still exits with 0. |
| Never stop at `fail` | Not built. Every parser would run on the data that it has just rejected, and each consequence would be a finding. |
| Skip the `fail` calls of known witnesses, if the witness then reads other files | Chosen. It reports only another file with another faulty call. 36 broken workloads of night 4242 gained no finding. |

A failing second crash of `restart` beside a finding of a lower layer is unexplorable, not a finding: a broken `fsync` would
otherwise be blamed on the application.

## An undecided member

The solver's budget for a member at one cut first counted as "no member", so a required representative could be dropped from a job that passed.
Such a class is now unexplorable. None of 46,000 such queries, in 136 jobs with a restart, exceeded the budget.

## A skipped sync

Only changes had classes, keyed by the call before them. `write; fsync; fsync_dir; unlink` and the same without its `fsync` therefore had
the same classes, and a restart that skipped the `fsync` in step 14 of 30 passed. Syncs now have classes too.

The first and last member of a class were sought at only ten calls of a line. All calls are now filtered by a three-valued evaluation
of the formulas, 64 cuts per pass. The solver still tries at most ten of the cuts that this leaves open.

[rank-groups.md](rank-groups.md) continues the work on cost.
