# Suites

## Problem
Of 36 bugs seeded blind, ordinary workloads found 8, and tailored workloads or special flags 11 more. A developer had to guess
the workload that shows a bug. ACE generates all short call sequences instead, but tests only a few crash points of each. A suite
does both: it generates the workloads, and evaluates every crash state. `quick` had to fit in 60 s on 32 cores.

All timings below are core-seconds on a loaded machine.

## Options
| option | result |
| --- | --- |
| one ordinary job per workload | 70 to 90 ms per tiny workload with one execution |
| screen an index range in one target process; only an execution with a new cause runs as an ordinary job | chosen |
| stop at the first family with a finding | rejected: it hides second causes |

Two more changes came with screening. The workloads of one range have equal disks, so that they share the representatives of
their [life cycle](life-cycle.md). Each execution replays one audit sample instead of all. Together they gave 21,285 workloads
with 60,282 executions in 420 core-seconds, or 7 ms per execution. The changes were not measured separately. `full` then had 3.77
million workloads.

## What failed
- Files always began on the same storage servers, so a bug of one server showed only in the family `large`. The placement is now random.
- Families ran one after another, so `--fail-fast` reached a checkpoint bug only after a quarter of the suite. They now take turns.
- On `ext4-writeback` and `posix`, recovery discards unsynced data even after a kill. A missing sync therefore showed as a failure
  "even if the run completes", and one in the setup was blamed on an unrelated call. A failing workload is now repeated on the
  default storage model, and a failing setup counts only if nothing else fails.
- Recordings start their servers on formatted disks, without the handshake. The start-up scenarios do not depend on a workload,
  so only the workload without calls has them. Their oracle reads all 12 disks in one task, so the servers start one after
  another, in a seeded order. The first run found a bug in stripefs: after a kill and a restart without recovery, `fsync` did not raise the
  synced length of a chunk, and the next recovery trimmed the data.
- In `quick`, each pair of name calls ran on one random model, so a bug that needs one pair and an unordered disk was found by
  chance. All pairs now also run on `unordered`.
- Every checkpoint step had new data, so a pruning bug of incremental checkpoints passed. Half of the workloads now repeat data.
- The scenario `save-again` wrote all bytes of a small interrupted step again. That made the step valid, and a correct library
  which restored it got a finding. The scenario now repeats at most three quarters.

## First try on a blind set
A model that had read neither the oracle nor the suite wrote 40 bugs and 10 harmless changes (model-labelled). At db9ce16, `quick`
found **36** of the bugs and passed **none** of the harmless changes; the goal was 38 and 10.

| failure | reason | change |
| --- | --- | --- |
| every correct build ended in an error (7 harmless changes were run, and had no finding) | `io.attempt` caught only errors with an errno, and the tests recorded only samples of the refused calls | it catches layout and checkpoint errors; the tests record all |
| the second replacement of a name skips a sync | needs four calls on two names | families of loops and of dependent calls |
| the flag of a recovery is never cleared | no restart after a kill | the scenario `kill` |
| formatting syncs the root last | no crash in the first start | the scenario `first-start` |
| a stripe size of 16 MiB overflows | the largest was 2 MiB | a family of all stripe counts and extreme sizes |

A second set by another blind author scored **35** of 40 and **10** of 10 at 5c9426d, again at the first try.

| missed bug | reason | change |
| --- | --- | --- |
| a client skips the fsync of a file that only another one has changed | no rank synced twice around another's write | sequences spread over two ranks |
| rmdir forgets a move into the directory | needs three calls and the parent's sync first | each call is followed by the removal of each directory |
| holes above 1 MiB are not filled | no write into a large hole | the family `capacity` |
| a server remembers only 16 dirty chunks | at most 7 were dirty | the same family, with 140 |
| `Recover` trusts the flag of an earlier recovery | second crashes ran only the phases | the workload without calls also runs `Recover` on two whole images per change |

Each set exposed kinds that the one before had not, so a third would probably do so too.

## Coverage
`bench/suite/coverage.sh` first showed 170 of 1,376 statements (12.4%) unreached outside error paths: 71 in the handshake, and 30 in
verified reads. Refused calls, the start-up scenarios and a comparison of verified with plain reads left 47 of 1,415 (3.3%), with
24,567 workloads and 65,422 executions.

## The cost of the quick suite
It should take 600 core-seconds, and does not. Every eleventh unit took 153 core-seconds, against 170 at f3f1928 in a simultaneous run
(`bench/counting -every 11 -suite quick`), with 74,000 executions with a fault instead of 38,000. A whole run took 1,990 on a machine with twice as many threads as cores.

| part | share | what was tried |
| --- | --- | --- |
| 163,000 schedules of 2,490 races | a third | Equal signatures are judged once: 26% of them, for 15% of the time. Ignoring the order of the beginnings of calls gave no further one |
| 29,000 sequences | two fifths | 40% of that is their restarts. A setup with one placement, small files and one layout gained 16%, and was rejected because it loses those variations |
| faults | a quarter | see [fault-search.md](fault-search.md) |

No function has over 5% of any part. The goal therefore needs fewer workloads or schedules, such as only races of calls on one object, and only preemptions between conflicting
footprints. Those would miss a bug in state that a server shares between objects, so `quick` keeps them.

## On real machines
At 13dbbb9, `submit --suite full` evaluated 3,792,728 workloads in 11,691,635 executions on 32 workers of 8 cores: 380 s and 91,668
core-seconds, in one run. It had no finding, but ended in `error` on 24 workloads whose errors `io.attempt` did not yet return.
At 6db3aa1 the quick suite took 704 core-seconds there. It passed the 10 correct designs and the second blind set's harmless changes,
and failed all 23 bugs of the designs and that set's five missed bugs.

A third blind set scored 40 of 40 and 10 of 10 at the first try, at ad69479. All three sets come from one model and nearly the same
instructions, so they share kinds of bugs, and another author's set may score lower. Only detection was scored, not the cause.
