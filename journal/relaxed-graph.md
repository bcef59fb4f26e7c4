# Selecting executions with a relaxed graph

## Problem

Executions 2 to n took 53 to 65% of a night's work, and still missed bugs that need a middle rank first, or one pair of 20
directories on different servers. Unless stated otherwise, times are core-seconds of one run on a loaded machine.

## Options

On 75 jobs of seed 4242, exploring the first executions took 9.3 s, of which recovery and the checks took 7.4, and exploring the others 23.7 s.
Most of a further execution's cost was therefore in its audit, tally and processes, which only omitting it saves.

| option | result |
| --- | --- |
| explore each further execution, and evaluate it fully only if it fails | not built: it finds nothing new |
| relax the servers' graph by declared footprints, and explore the rank orders that it does not subsume | a prototype missed 6 of 483 broken workloads, and explored in 76 s instead of 150. It had one model and needed declarations from each build. Shared sizes and garbage queues were conflicts in 89 of 300 jobs |
| relax the graph of the client calls, and compare the servers' behavior separately | chosen. It misses none of the 483, and needs no declaration from the servers. Sizes commute there, and garbage does not exist |

The selection runs in the recorder. A trace then holds exactly the executions that are counted, and no work unit changes. That moves
one exploration of the check into the recording, so the figures below give both.

The graph is encoded as a trace with artificial servers, whose messages are its edges. The persistence graph and the solver are unchanged.

## Result

The night of seed 6629 without restarts, which no tuning used, at d6fc67f with the selector disabled and enabled. Medians and ranges of
three alternating runs on 32 idle AMD EPYC cores. Both give the same 63 finding IDs and 46 tested fixes, and no unexplorable state.

| | all executions | selected |
| --- | --- | --- |
| executions | 1,305 | 484 |
| `check`, core-seconds | 332 (332 to 381) | 152 (144 to 153) |
| `check`, seconds | 12.0 (12.0 to 13.6) | 6.6 (6.4 to 7.1) |
| `record`, core-seconds | 101 (100 to 135) | 114 (113 to 120) |

## What each part gains

Other speed changes landed between the two sides of the last two rows.

| change | before | after |
| --- | --- | --- |
| dictated schedules: misses among 483 broken random workloads of the prototype's generator | 31 | 0 |
| the same on a new seed, with 249 broken | 23 | 0 |
| the same on ten scripts with quorums, 64 ranks, polling, `restart` or seven directories | 8 | 0 |
| omission: executions of 75 jobs | 337 | 125 |
| the kinds of change of `restart` count as failures: executions of 30 such jobs | about 110 | 51 |
| confirming a failure on one image before exploring: seconds in the night of seed 2701 | 6.1 | 1.3 |
| repeating a rank's calls without the interpreter: seconds to record its costliest script, apart from the selection | 7.7 | 2.6 |

A miss is a workload that fails in one of 100 executions, or in a selected one, and passes by default. Trials of a fix record no
further execution if the graph passes; that was not measured by itself.

## Seeded bugs

Each build ran with and without omission, on workloads long enough for it.

| builds and workloads | pairs | executions | verdicts that differ | sets of IDs that differ |
| --- | --- | --- | --- | --- |
| 63 mutants, each on its own workload with padding | 63 | 166 to 128 | 0 | 0 |
| the same on 5 night workloads with several ranks | 314 | 1,730 to 395 | 0 | 4 |
| 33 builds of the designs, on night workloads and their padded own | 89 | 376 to 173 | 0 | 0 |

In those 4, a recovery bug had two or three IDs, and keeps one of them. Builds with timers or calls between servers omit nothing.

## What failed

- Skipping the race execution unless a rare race interrupts a call after its first disk call lost `garbage-in-second-request`: the
  interrupted `fsync_dir` makes no disk call in the first execution. Every plan is now recorded, and then compared.
- Features by the order in which calls begin lost the same bug, because the `unlink` begins after the sync. They follow the returns.
- Features for the stricter contracts first named a disk call's line, and retained 160 executions instead of 125 without a gain.
- Reading each change as a marker file exceeded the run budget on a file that 24 ranks extend in turn. A size is now one guard per threshold.
- Stopping the exploration where a job would shard it lost the graph for the costliest jobs, once shards became smaller.
- The differential test found a state that the graph lacks: on btrfs, a truncate and a write can leave a prefix of the old sector.
  Workloads with such a truncate retain all executions.
- One change for all middle sectors of a write gave a false pass: an overwrite that changes only two inner sectors could not tear, so the
  executions in which another rank's `fsync` comes too early were omitted. Each sector is now a change. On 60 jobs of seed 918, `check`
  takes 66 core-seconds instead of 65, with the same 88 executions. Detecting reads of a merged range that can be torn, in order to
  split only those, took up to 13 s per job instead of 0.6: an error in a read leaves the check to the stock interpreter.
- Random overlapping writes showed a second missing state, in about a tenth of the complete graphs: a server loses the extension of its
  file within a sector, and keeps the lower bytes of the same or a later write. Workloads that allow this retain all executions. Pure
  appends do not allow it, and none of those 60 jobs gained an execution.
- Omitting executions once the first leads `restart` to every kind of change passed a restart that destroys a backup, where only another
  schedule loses the original. A `restart` that writes now retains all executions. On 15 such jobs of seed 3005 that gives 47 instead
  of 25, and 39 core-seconds instead of 34. The figures in the tables above are from before these three corrections.
- Features without a site for the stricter contracts gave a false pass under `causal`: two unordered changes of different ranks, which
  that contract permits, hid the placement that reorders two of one rank. Such a job now records its script again without omission.
- A write of more than 64 MiB sets the size once per segment, and the graph had only the last size. Such graphs are now partial.
- An execution in which a late write lowers the size was omitted when a later call removed the file. The values that writes
  leave before each barrier are now compared.
- A graph without any change had no server, and every read of a file panicked in it.
- A timeout of two minutes around the confirmation dropped all suspects, so a paused recorder could omit a failing schedule. It is deleted.

## Limits

- The comparison of servers is a heuristic. A bug that needs another schedule, but no new disk call, missing order or final damage, is lost
  in a long workload. Second crashes of the file system and the checkpoint library are searched only in retained executions.
- Beyond 524,288 sectors, or 256 per rank with several unsynced changes, the middle sectors of a write persist together in the graph.
  It then only dictates schedules, and all executions are retained.
- The graph has one order of calls that do not commute, and one result of each read.
- A workload whose failure no single sync removes retains all its executions: about 5% of a night's jobs.
