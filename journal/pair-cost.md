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

## Not done
- The rules for names and tails stay written twice, in `graph` and in `secondcrash`. One builds edges between concurrent calls with fixed arguments, and the other
  conditions for a sequence of calls that are themselves conditional. Each has its own comparison with real servers.
- The placements of what a restart creates stay. They only confirm a failure, and a stored witness is replayed by searching them for its digest.
- Ranks that run the same code are evaluated one by one. Their data and their names differ, and nothing proves that the script treats them alike.
- The cases of a scanned log are quadratic: each scans its own prefix four times.
- A restart that copies a whole file has no cases, and its solver calls stay in one unit.

## The division of cases multiplied the limit
`usage/09` went from 55 s to over 600 s when the cases of a restart became units. Each of up to 32 sets had the whole work limit, and confirmed
its own failures. A share of the limit alone left it above 130 s. Keeping the cases of a failing job together as well gives 50 s.
Neither ends job 021 of the coordinated night 99033 within 85 s, and nor does the undivided search.
