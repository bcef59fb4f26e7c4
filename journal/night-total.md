# The total cost of a night

## Problem

At f3f1928 a coordinated night cost 1.0 to 1.4 times as much as at 0f8e7ff, which skipped most of the work. The goal is at most 1.
`check` of a median job took 0.8 s, and should take 0.4 s.

The table is a profile of all processes by `perf`, for every third job of seed 7401 (285 core-seconds, a fifth of them in the kernel).
No function has more than 2%.

| work | % | work | % |
|---|---|---|---|
| exploration, with the cross-check | 21 | server processes | 6 |
| recording, with the script | 16 | `crashcut` itself | 5 |
| second crashes on the contract graph | 10 | races that are only judged | 4 |
| built-in scenarios and their representatives | 10 | opening traces | 4 |
| other selection; the test of guarantees | 5; 3 | whole images | 3 |

Across those rows, page faults take 10% and the garbage collector 7%. A sampling rate of 250 Hz hid 15% of the time, because each of a job's 21
processes, and each thread, loses its last period.

## Changes

Both builds of a row ran at the same time on a loaded machine, once, and gave equal reports. Differences below 2% are noise.

| change | measured on | before | after |
|---|---|---|---|
| jobs share `wrong-disk` and `kill-first-start`; a process serves all executions of its job; a script is loaded once per process | 47 jobs of 7400 | 61.2 | 56.8 |
| targets and recorders allow twice as much garbage | 50 jobs of 7400 | 90.4 | 86.1 |
| a forecast omits its costliest element | 7401-285, one run after the other | 44, in 213 units | 22, in 39 |
| that, and guarantees that are verified once for all groups of ranks | 13 costly jobs | 128 | 121 |
| the selection of damaged files keeps the sectors of both images | 7402-126, one run after the other | 17.5 | 10.3 |
| no ballast in targets; huge pages and timer slack in every `check` | 47 jobs of 7400 | 47.6 | 46.9 |
| a loop hashes its longest string once; whole files and their records have separate budgets of joins | 11 jobs that scan logs or resume downloads | 161 | 149 |
| `check` of few jobs runs the shared scenarios beside the recording | seconds of a median job, three runs | 0.75 to 0.88 | 0.52 to 0.56 |

- The shared scenarios get a history with only the servers and a remainder of the seed. So their key covers all that they read.
- A process that serves several executions needs no new promise: the selection already calls `BuildProgram` for several in one process.
- The first index of a loop often fills the caches of queries for all others. Extrapolating it gave an estimate of 13 s for 0.3 s of work, and
  each part then made the same mistake. The price is one more element before a division.

## Result

The goal is missed. The table has the core-seconds of every third job of three nights that were not tuned on, in one simultaneous run on a loaded machine.
705663e9 precedes the change for long logs, and includes other work of the same time.

| seed | 0f8e7ff | f3f1928 | 705663e9 | its costliest job |
|---|---|---|---|---|
| 7450 | 134 | 232 | 203 | 44, `leader_election` with 64 ranks |
| 7451 | 160 | 205 | 173 | 17, `locked_cache` |
| 7452 | 235 | 394 | 369 | 191, `log_truncation` with 132 steps |

A few jobs decide the ratio. Without its ten costliest jobs, the sample of 7452 takes 84 core-seconds. The first of the two above records
and evaluates all its data once per class of schedules. The second scans its whole log once per case of its restart.

## What failed

| attempt | result |
|---|---|
| profile-guided optimization, from 291 processes | 1.5% on 18 other jobs. Each build would compile all packages again |
| four times the garbage, and twice the factor for pointers | 1.5% more than twice the garbage |
| reusing a process between the selection units of a job | none: the kernel clears fewer pages, and Go clears more |
| the full garbage limit in selection units | 2.5% on four jobs, for a quarter more memory in one of 229 MiB |
| fewer variables for the second crashes of a group of ranks | none |
| an error instead of a panic for a sector that deviates from its template | not kept: it would show targets a disk error that cannot occur, for 0.3% |

## Not built

- Sharing explorations between jobs by a canonical hash. The key must cover the oracle's history and the payloads, and a resubmission
  with another label or layout changes both.
- Recording the first execution of `check` without server processes, for 6%. They are the only test against real directories.
- A pool for the messages of writes, for 3%. A server may retain its request.
- Second crashes build their contract graph twice for each group of ranks, for up to 13% of a job. The graph's history holds guards of one table.
- On a cluster, the jobs that start together all miss the shared scenarios, at about 0.3 core-seconds each.
