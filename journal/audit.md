# The audit

At 36b1068 each execution replayed 16 whole images, for a fifth of a night's work. They caught none of nine known false passes of
the lazy evaluator: each fault changes under 3% of the states, and most lie in a small part of a larger workload.

## Options

A prototype compared selections at equal cost, on 12 known faults, the same beside 4 MiB in other tasks ("padded"), and beside 4 MiB
that the check reads inline ("inline").

| selection | known | padded | inline | 20 seeded faults |
| --- | --- | --- | --- | --- |
| 16 whole images | 0 | 1 | 1 | 10 |
| members of the check's branches, from the solver | 5 | 2 | 0 | 15 |
| application replays of mixed losses | 11 | 1 | 1 | 19 |
| stock interpreter on cached sectors, with mutation of new inputs | 12 | 9 | 3 | 14 |
| those two and four whole images, within the old cost | 11 | 8 | 2 | 18 |

The inline case failed for two reasons. A uniform choice of nodes spends every sample on the 2,000 sectors of the bulk data, and each
run read those again. Mutation made it worse, because every loss in the bulk data is a new input.

## What was built

The figures are detections with the evaluator of 36b1068. Only 9 of the known cases and 7 of each other kind were available. "Before" is
the inline case with the bulk data written first, so that no early cut avoids it. The selections were chosen with these cases known.

| change | known (9) | padded (7) | inline (7) | before (7) |
| --- | --- | --- | --- | --- |
| select a source line first; enumerate the lines that are small and read lazily; memoize each `read_file`; no mutation | 9 | 5 | 5 | 5 |
| every second sample is a kill after a call (finds the split); a focus also has the lines that write a flag (finds the generation count) | 9 | 7 | 7 | 7 |

The findings and counts of 59 jobs of generator seed 4242 did not change. On a loaded machine, in one run each, they took 73.7
core-seconds with the 16 images and 82.9 with this audit, of which the cross-check took 13.7.

## Cost

The 59 jobs' core-seconds by profile, one run each on a loaded machine, after further executions had become fewer:

| change | cross-check | whole images | application replays |
| --- | --- | --- | --- |
| as above | 5.1 | 3.6 | 1.2 |
| about two thirds of each budget for the first execution, and a small fraction for the others | 2.9 | 2.1 | 0.4 |
| charge for parsed text and SHA-256; the original budget for a small focus, and a quarter for bulk data | 1.4 | 2.4 | 0.5 |

Two thirds of the budget of a small focus was a wrong guess: it missed 3 of the 14 inline cases. With the original one all 30 are found again.
The cost model first ignored a check's own concatenations. One that appended 64 files of 500 KB took 5.5 s to cross-check. A read in a function
that appends to a variable is now charged for all earlier ones, and an overrun reduces the next budget: 0.47 s. The 30 cases were not repeated after that.

## Tests

Six of 20 seeded faults had survived all tests, because no test had more than four sectors in a comparison, or more than eight elements
in a list. `test/scale` now detects all faults of `test/enginefaults`, which include those six. Comparing verdicts was too coarse for
large inputs, where nearly every state fails for some reason, so it compares the result of each task.

To estimate what the tests miss, 70 random loops of the engine were each made to skip their seventh iteration. `test/scale` detected 37.
Of the other 33, 28 changed none of 30 reports, 4 failed the tests of their package, and one, in the folding of seven overwrites of a sector,
survived the tests and the audit. It now has a test, as do four of the 28. Counts of large executions remain unaudited.
