# The cost of contract graphs and of pairs of crashes

## Problem
The `selection` was 43% of a coordinated night, and all of its long critical paths. Single jobs took 100 to 600 core-seconds. Figures are core-seconds
of whole jobs from `bench/counting`, single runs on a loaded machine, directly before and after each change. Jobs are named by seed and number.

## Changes

| change | job | before | after |
|---|---|---|---|
| A whole sector on the contract graph lists its cases from its extents. It was explored run by run, and its guards were then minimized as decision diagrams, in vain: `OrdersTruncate` chains each sector to the next | 7101-099, 7101-132, 99012-240 | 89, 113, 426 | 3.3, 4.5, 51 |
| The guarantees beyond the bare contract are verified when a class first needs them. Most pass without | 6101-060 | 31, longest unit 12.5 | 19, 4.7 |
| The cases of a restart spread over units, if the middle one predicts more than two budgets | 6101-065 | longest unit 8.4, critical path 11.8 | 4.3, 8.4 |
| Groups of ranks and sets of cases state their expected work, so that the selection does not run them one after the other | 7102-055, 7102-126 | critical paths 8.1, 14.7 | 5.3, 11.3 |
| A unit that evaluates only pairs does not record the first execution again | 99021-289, 99022-042 | 48, 63 | 36, 54 |
| The proof that no kill fails runs on the formula without the loss variables | 99013-017 | 2.7 to 4.6 per proof | 0.4 to 1.1 |

[bugs/restarts-groups-repeat-confirmation.md](bugs/restarts-groups-repeat-confirmation.md) has the gains for failing jobs.

## What failed
- A set of cases was first a range of indexes. The solver prunes the cases within a budget, so another process may number them differently, and a case could
  be lost. A set now carries the conditions.
- Sharing the joined bytes of a synced record between cases, by the address of its first part, never hit: a sector with two writes is copied in each case.
- Shards of the check's tasks, for a restart whose ranks cannot be grouped (4802-032, 40 s): each of three shards took 17 s, because the tasks share what the solver learns.
- No assumption about the first crashes there: 24 s, but smaller failing jobs need it (see [symbolic-second-crashes.md](symbolic-second-crashes.md)).
- One proof per failing leaf instead of one for their union: no gain in 99013-017.

## The division of cases multiplied the limit
`usage/09` went from 55 s to over 600 s when the cases of a restart became units. Each of up to 32 sets had the whole work limit, and confirmed
its own failures. A quarter of the limit for failing jobs, with undivided cases, gave 50 s. It left job 99033-021 with unexplorable states after
1,026 core-seconds.

## Sectors, assumptions and models
Three costs multiplied in the worst jobs. Each guarded write rebuilt every sector that it covers. Each search of the solver satisfied the condition
that the first crashes of all ranks pass. Most searches ended with a model, after visiting every sector. Each row is one change, on a machine with a load of 25 to 80.

| change | job | before | after |
|---|---|---|---|
| A guarded or torn write is a `selection` between two ranges. A comparison follows that tree, and cells are built on demand | selections of 99013-017, 4802-032 | 26, 31 | 5.9, 14 |
| the same | 99033-021 | 1,026, unexplorable states | 53, complete |
| Only `restart` assumes that the first crash passes, and the check does not | pairs of 7300-013, 4802-032 | 21, 8.4 | 3.8, 3.9 |
| A search for a pair first omits that condition, and tests its model. Items keep the condition encoded | one group of 99013-061 | 2.3 | 0.5 |
| The path solver keeps up to 64 models, and evaluates a question on all at once | pairs of one rank of 7102-126 | 4.9 | 1.6 |
| The first group confirms its own failures, beside the others | critical path of 99033-021 | 19 | 16 |
| A resumed loop keeps the distinct values of its offset, instead of one case per first step | pairs of 7217-013 | 2.5 | 1.4 |
| A case fixes every sector that its literals decide, not only those outside its window | one case of 7214-005 | 0.14 | 0.04 |
| The last sector of a file, and the stock interpreter, use the listed cases too | 7215-164 | over 55 | 6.9 |
| The alternatives of one call each tear the content from before it | pairs of 7246-108, 7302-020 | 4.0, 4.0 | 2.5, 1.6 |
| A loop over the names of a shared directory is divided by the owners of the names | longest units of 7246-108, 99013-017 | 14, 2.4 | 7.2, 1.0 |

The last change costs processor time, since each group records its class: the selection of 4802-032 rose from 8 to 16 core-seconds. One build of the graph
with its variables, a memo of long checksums, and cells that a changed file loads on demand were not timed alone.

Selections also have a cost. `bench/restarts/copied_prefix.star` rose from 4 to between 15 and 25 core-seconds with them, and a failing variant from 13 to between 25 and 30.
Half of that is `Solver.Reduce` below the comparisons of its check. The cause is not established.

The cases of failing jobs are divided again, and have the whole limit. Without any bound `usage/09` took over 600 s: each of its 11 cases costs 5 to 25 s in the
check of a twice torn text. So one case of such a job gets a 32nd of the limit, and ends the evaluation if it needs more. That is still a threshold. The measured cases of generated
nights take at most a tenth of it.

| also tried | result |
|---|---|
| Blocks of 2 to 13 adjacent cases of a log, which share the scan before them | 488 records: 15 s alone, 12 s in blocks of 5, 31 s in blocks of 13. 200 unsynced records: 9, 13 and 10 s |
| A checksum's only preimage as a comparison of ranges | 7239-002: 2.2 to 1.1 s; 7102-126: 2.5 to 2.8 s |
| Skipping the failing classes that an earlier search for a cause has refuted | no gain: the last two proofs dominate |
| No `RefutesEagerly`, now that comparisons follow ranges | a checksum still has all sectors: 7239-002 rose from 5.4 to 31 s |

## Not done
- The rules for names and tails stay written twice, in `graph` and in `secondcrash`. One builds edges between concurrent calls with fixed arguments, and the other
  conditions for a sequence of calls that are themselves conditional. Each has its own comparison with real servers.
- The placements of what a restart creates stay. They only confirm a failure, and a stored witness is replayed by searching them for its digest.
- Ranks that run the same code are evaluated one by one. Their data and their names differ, and nothing proves that the script treats them alike.
- The cases of a scanned log are quadratic: each scans its own prefix four times.
- A restart that copies a whole file has no cases, and its solver calls stay in one unit.
- A failing group is evaluated three times in a row: on the contract graph, on the execution that confirms it, and by the job. The last two are not divided by cases.
- The first crashes of a contract graph are not divided by ranks. Job 4401-023 evaluates them three times in one unit, for 15 s.
- Each group records its whole class again, which is half of the selection of a job with 64 ranks.
