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
