# The search past the run budget

Times are core-seconds of single runs on a loaded machine, before checks had lazy values.

## Problem

Depth-first order evaluated only states in which all early sectors persisted. A check that failed if the first of 20 sectors
was lost had no finding, and neither had a quorum of 12 drives that a process kill breaks. The budget took back finished
runs, and shrank with what the same shard had run before, so a job repeated its exploration in shards to get more.

## Options

| option | result |
| --- | --- |
| limited discrepancy search over decisions | not built: one lost size changes every later sector, so a deviation is not a loss |
| a cardinality constraint in the solver | not built: 1 MiB on ten servers has 11,664 results under kills alone, so level 1 would rarely start |
| whole images per lost operation | not built: 0.4 s each on a large trace, and millions of them |
| concrete pairs, with successors from the literals that decided the run | chosen: no solver, and a complete level is exact |

Each level runs twice. The prefixes of the recorded schedule are linear in the trace, and all cuts follow while the budget lasts.

| workload | before | after | level: schedule, all cuts |
| --- | --- | --- | --- |
| first of 20 sectors lost | no finding, 0.2 s | found, 0.7 s | 2, 2 |
| quorum of 12 drives | no finding, 34 s | found, 89 s | 1, 0 |
| log of 100 kB, correct | 96% unexplorable, 1.0 s | 58%, 4.1 s | 1, 1 |
| whole-file checksum, correct | 0.3 s | 2.4 s | 1, 1 |
| 32 ranks that each read 49 unsynced sectors | 98% unexplorable, 10 s | 67%, 138 s with the test of its fix | 1, 1 |

In the last row, the searched paths exhaust the tally budget. Dropping the passing ones took 62 s without the fix's test,
exhausted that budget too, and left 98% unexplorable, so they are kept.

## A budget that does not depend on shards

A function gets a share by its number of siblings, which every shard knows. At that share, random paths estimate its size
(Knuth's estimator), and it continues to 1.5 budgets if it is predicted to finish. The largest estimate is dropped, because in a
loop that ends at its first mismatch one long path outweighs all others. Random paths through a 20 MB file first took 110 of
179 s, all in the solver; they now stop at 2^64.

Two dependences remain. The solver's pruning uses what earlier tasks taught it, and a task that several shards spawn runs under
a different condition in each. Both change only how many runs a function needs.

## Continuation

Splitting by the depth-first frontier needs several rounds, because its first subtree holds half of the work. The abandoned class
is instead divided once, by sectors that the function has read. A part repeats recovery and the tasks that spawned its own,
because those fill tables in the target's memory.

## Recovery over the budget

A log replay with `hash/crc32` and a 256 KiB overwrite explored in 42 s. Hashing the edits of a run instead of concatenating them
gave 34 s. Two changes together gave 9.5 s: later recovery tasks no longer assume the disjunction of the searched paths, and
a hopeless task whose writes are read later gets the smallest depth-first share.
