# Restarts by groups of ranks

All times are processor seconds, from single runs on a loaded 32-core machine. Jobs are named by night and index. The solver and the
lazy evaluator changed at the same time, so only the rows of "What each change gained" isolate a change.

## Problem

`restart` was one task over all ranks. Every shard repeated it, the classifier ran it once more, and so did each representative.
The classes were unions over all ranks, on which the solver spent up to 10 s (7105-234).

## The least that the search needs

A second exploration takes about 16 µs per page of the files that its ranks own. The floor is that times the distinct states.

| job | representatives | after division by rank | floor |
| --- | --- | --- | --- |
| 7104-167 `log_truncation`, 12 ranks | 33 of 0.37 | 78 of 0.05 | 4 |
| 7105-234 `log_truncation`, 64 ranks | 30 of 0.71 | 142 of 0.11 | 16 |
| 7108-299 `download_resume`, 8 ranks | 71 of 0.44 | 112 of 0.11 | 13 |
| 7108-027 `download_resume`, 64 ranks | 88 of 1.9 | 444 of 0.17 | 75 |
| 7110-060 `mirror_repair`, 7 ranks | 81 of 0.95 | 162 of 0.16 | 26 |

The guess was that a representative differs from the initial state in one rank. It is wrong: all ranks share servers, so the smallest cut
after one rank's last call contains most calls of the others.

## Options

| option | result |
| --- | --- |
| Find each rank's paths by an analysis of the script | Not built. It would be a third evaluator. |
| Run a rank's restart when a check first reads its file | Not built. The overlay would be valid only under that task's condition. |
| Predict owners from the numbers in names, verify every access, and fall back to the whole | Chosen. A wrong prediction costs one more round of units, and no verdict. |
| Search only the rank whose call ends the cut | Rejected. 7108-027 would take about 5 in place of 75, but the other ranks would lose states that they had. |
| One cut at which all ranks keep pace, for all classes | No gain: 438 groups for 444. |

A failure of `restart`, a limit and the stock interpreter all count as a violation, because each would end or change the other ranks' runs.

## What each change gained

| change | measured part | before | after |
| --- | --- | --- | --- |
| each state of a rank is searched once | members of 7108-027; 7105-146; 7110-060; 7105-234 | 170; 92; 77; 21 | 75; 38; 26; 19 |
| consecutive cells of a guarded write share a span | 7105-146, classifier | 3.0 | 0.7 |
| members are built from the unsynced operations of their cut | 7110-060, selection | 0.55 | 0.19 |
| the progress test of `while` hashes a string without quoting it | 7102-256, share of the search | 81% | not measured |
| the first exploration runs by groups, and yields the classes | 7102-117, critical path | 6.8 | 4.2 |
| parts carry the index of a class, not its formula | 7105-234, join | 2.3 | 0.5 |
| a costly first crash is not shrunk | 7108-101, last join | 17 | 0.9 |
| the search starts beside a costly restart, with smaller parts | 7104-280, critical path | 3.5 | 2.1 |
| parts learn SHA-256 preimages in advance only if `run` computed some | a download directory of 32 ranks, all parts | 59 | 18 |
| an example comes from a kill or a power loss after a short search | 7102-117, join | 1.6 | 1.4 |
| a guarded write reuses each condition that equals the previous cell's | 7108-101, all units | 78 | 61 |
| the last join decodes one finding per ID, and the classes only after a limit | 7108-027; 7108-101, last join | 1.5; 0.8 | 1.2; 0.6 |

One class for all offsets of a write gained nothing measurable. Reusing the speculative search in a failing job, and a part of
its own for masked failures, were not timed alone.

Caching the whole list of a cell's conditions gained almost nothing (7108-101: 79 to 74). Of up to 21 conditions, the two of the
stored sector differ in every cell, so the cache has one entry per index.

## Open

- Each unit loads the whole trace, which is a quarter to a third of a job of 256 MiB.
- Where files hold SHA-256 sums, each part explores the classifier for their preimages: 60% of the parts of 7104-151.
- Writes after an append at an undecided size take sizes times sectors (7108-101).
- A restart that lists a shared directory is not divided, and each of its representatives reads all files sector by sector.
- The built-in scenarios take about 0.1 per job, with a flat profile.
- The tally waits for the last join of the second crashes: 1.1 to 1.9 s on the critical paths of 7108-027, 7108-101 and 7105-234.
- The selection of representatives is serial, and mostly solver time: 2.2 s in 7108-027, and 1.1 s in 7108-101.
- A truncate loads every sector of its file, which is a third of the search in the parts of 7108-027.
