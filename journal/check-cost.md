# The cost of lazy checks

Times are core-seconds of single runs on a loaded machine, where repeated runs differed by up to a factor of two. Unless stated, they
are those of the check phase of the first execution. A name such as 918-083 is a night's seed and job.

## Problem

A few jobs that parse text logs or JSON, or verify checksums, took 10 to over 200 s in one unit. Profiles put 45 to 95% in the solver,
which decides the branches that are possible. Reading a sector costs about 5 µs, so 256 MiB should take 0.4 s.

## Changes

Rows with several changes were not measured apart.

| change | workload | before | after |
| --- | --- | --- | --- |
| cached models; a local search first; fewer full searches where they are futile | `two_slots_synced`; 5011-093 | 34.9; 2.3 | 2.3; 0.6 |
| the same, and SHA-256 versions hashed on demand | 5012-023 | 5.8 | 1.4 |
| a line that has lost its separator is compared with later checksums without a fork | 4242-224; 4242-235; 918-083 | 13.9; over 40; over 40 | 0.6; 2.3; 11.3 |
| its `rpartition` builds no condition; a fork remembers its answer | the same | 0.6; 2.3; 11.3 | 0.2; 1.6; 4.4 |
| a slice knows that an absent entry ends it | 5009-014 | 13.0 | 7.8 |
| large guards are not copied for a small gain; integers of a wide choice need no fork | 5009-014 | 6.6, guard of 2,000,000 words | 2.9, 34,000 |
| a growing choice of integers becomes a counter; the JSON parser loads pieces on demand | `json_lines` | 34.1 | 3.5 |
| variants that agree up to the newline are parsed once | `json_lines` | 3.5 | 0.65 |
| searches run on the bytes before `str` replaces invalid ones | `utf8_log_lines` | 29, unexplorable | 0.2 |
| `Minimize` gives up on a sector after four large results | `rewrites_status_file` | over 40 | 1.0 |
| bisection at a barrier or the return of a sync | 918-207, empty classes left to refute | 64 | 28 |
| order lemmas between the events of syncs, not between sectors | 918-207 | 3.5, 28 classes | about 1, none |
| a `while` without progress goes to the stock interpreter, whose step limit ends the phase | `loop_check_zero_length` | over 40 | 1.3 |
| a local search from 256 literals instead of 2,048 | 5009-014 | 2.9 | 1.6 |
| a loop over ranks runs as tasks | 918-083, longest task | 3.3 | 0.16 |
| a job whose check parses starts in up to six shards | 5011-161, critical path of the job | 2.9 | 1.0 |

A skipped search can keep an impossible branch. If a pass then abandons states, it runs again with every search.

## What failed

- Treating every choice of more than 32 integers as a counter: the count after a loop that breaks became one too, and 5018-269 went from 0.9 to 16.
- Resetting the back-off after every successful search: once the solver could prove each rank of `two_slots_synced` valid, it did, for 8 s.
- Resolving long learned clauses with their binary reasons: the explanation of 5012-023 went from 2.0 to 1.9.
- On the first unit of 5009-014, which takes 4.0 with one execution, in single runs: assuming the deadline of each path condition gave 4.8,
  and 6.6 with that of the tested guard; 300 steps per full search 4.8; no reduction of large guards 4.8; no restriction of large contexts 4.0;
  a local search first for large guards 3.6, which is within the noise. The solver is 28% of the target's samples.

Handing the work of one task to other units came later; see work-splitting.md.

## Result

Whole jobs with default flags, recording included: `json_lines` 1.4, `utf8_log_lines` 1.2, `loop_check_zero_length` 1.5,
`rewrites_status_file` 4.0, `two_slots_synced` 6.1, 4242-224 0.7, 4242-235 3.0, and 918-083, which writes 265 MB, 28.
These include the gains of other changes of the same time.

The 1,877 jobs of the nights 5001 to 5020 that parse or verify checksums ran with one execution, without tests of fixes, and with a
tally budget of 100. All had the verdict of the manifest, and none exceeded the run budget. Six of the costliest took 13 to 19 with default flags.

## Open

- scan-cost.md has the later changes, and the parsers that remain slow.
- The explanation of 5012-023 spends its whole solver budget twice, 2 s, in proving that there is no further cause.
