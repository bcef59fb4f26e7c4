# Halving the cost of recording

## Problem
Workers with one core now record, and a night took about 270 core-seconds. A profile of 38 scripts of seed 4242 had 27,300 samples of 1 ms.
Copying 4 GiB a dozen times and two context switches per request would take about 20 core-seconds a night.

## Result
36b1068 against 6ca6ceb on 32 idle AMD EPYC cores: median and range of three alternating runs, in core-seconds. The night has the unseen
seed 5150. The new figures include the selection of executions, which the old recorder did not do. The goal of one half was met only with [recording-stages.md](recording-stages.md).

| workload | before | after |
| --- | --- | --- |
| `crashcut record` of the night | 272 (252 to 296) | 170 (159 to 190) |
| the same, in seconds | 16.9 (14.5 to 18.5) | 9.4 (8.7 to 12.2) |
| 100 of its scripts, each with its own `stripefs record` | 66 (65 to 67) | 44 (42 to 47) |
| their median, and the number over 1 | 0.44, 18 | 0.26, 7 |
| 500 nested directories | 42 (41 to 42) | 18 (18 to 19) |
| 2,000 checkpoints | 31 (30 to 32) | 17 (17 to 18) |

## Each change
Samples of the functions concerned, from single runs on a loaded machine. The changes were not timed one at a time.

| change | before | after |
| --- | --- | --- |
| blocking sockets, and all 13 processes on one processor, selected again every 25 ms: wake-ups and switches | 3,450 | 860 |
| a block group per recording, which an earlier attempt judged by wall time only: ext4's search for a free inode | 3,690 | under 150 |
| syncs of temporary directories are recorded and not executed | 850 | 0 |
| a coder for plain structs with the library's bytes, including its share of the heap profile | 3,620 | 1,300 |
| `crashcut record` reuses its processes: their start, and the hash of the target | 2,600 | under 300 |
| the heap profile that finds timers, with short stacks in warm processes | 3,090 | 810 |

A write is now found in its call by address or stride. The search took 30 core-seconds for 1,000 MiB, which is now recorded in 10.

## Endless loops
250,000 calls take 30 s on server processes. After 50,000 requests the first execution pauses, and a dry run in the recorder's process
reaches the limit: 7 to 9 s on a loaded machine. A long workload that ends pays for one more execution. A lower limit would refuse
scripts that work today. Loops that save checkpoints, write megabytes, double a string or create files took 11 to 17 s there.
One that sorts a growing list is not refused within 40 s, because a built-in function counts as one step.

## What failed
- Stacks of four frames in the heap profile miss `time.AfterFunc`: the allocator's own frames count.
- Pooling across jobs on workers was not built, because a report must not depend on other jobs. A tiny script spends most of its time on
  starting its servers.

## What is left
A fifth is the selection of executions, a tenth Starlark, and a tenth copies of payloads. Recording and judging the two long workloads
took 23 and 27 core-seconds on a loaded machine.
