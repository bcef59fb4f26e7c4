# Where a night's time goes

`bench/timeline/run.sh bin 270110` at 3d193560: 300 scripts of a new coordinated night, on three coordinators and 32 one-slot workers that share one
AMD EPYC virtual machine with 32 cores. The batch has its full size. The cluster does not: the lab has up to 1,000 workers, and no worker died here.
All 300 reports were complete and right.

| figure | three runs |
|---|---|
| from the submission to the last report | 47.4, 48.7 and 47.2 s |
| the limit: core-seconds of all processes, divided by 32 | 38.6, 39.8 and 39.4 s |
| ratio | 1.2 |

That limit takes the present work as given. It does not say how little work could give the same reports.

The rest is from the first run. A phase is a kind of unit, and a worker has finished it when its last such unit ends. The table omits the kinds below 40 slot-seconds.

| phase | slot-seconds | half of the workers | 90% | the last | long tail |
|---|---|---|---|---|---|
| `record-first` | 43 | 13.1 s | 20.5 s | 21.4 s | 0.9 s |
| `root` | 197 | 18.3 s | 21.9 s | 25.0 s | 3.1 s |
| `selection` | 312 | 40.4 s | 41.4 s | 41.9 s | 0.5 s |
| `execution` | 376 | 41.2 s | 41.9 s | 42.7 s | 0.8 s |
| `shard` | 47 | 25.8 s | 37.3 s | 40.2 s | 2.9 s |
| `replays` | 49 | 39.1 s | 42.1 s | 42.5 s | 0.4 s |
| `tally` | 68 | 38.8 s | 43.3 s | 47.3 s | 4.0 s |
| all units | 1,354 | 42.5 s | 43.1 s | 47.3 s | 4.2 s |

The median job ended at 28.6 s, 90% of the jobs at 40.1 s, and 99% at 42.8 s.

| the cores until 90% of the workers had finished, from `/proc/stat` | share |
|---|---|
| computing in user mode | 75.4% |
| in the kernel, which includes sending on loopback | 14.6% |
| soft interrupts, which include receiving | 0.4% |
| waiting for the disk | 0.1% |
| idle | 8.9% |
| taken by the host | 0.7% |

| the last jobs | end | reason |
|---|---|---|
| `json_slots-no_sync` | 47.3 s | more work: 46 units and 68 slot-seconds, which end in a chain of tallies. Its longest `selection` took 6.9 s |
| `leader_election-no_barrier` | 43.0 s | it waited in the queue; its units were leased for 6.3 s |

## What stands in the way

On 32 cores the workers are busy, so only less work shortens the night: `execution` and `selection` are half of it. More workers would stop at the
longest chain of one job's units, such as that of `json_slots-no_sync`, which had a unit under lease for 29.7 s. The fixes since 76ef93c have added a quarter to the core-seconds.

## After the plan, the votes and the kill of the job alone

`bench/timeline/run.sh bin SEED` at 7d76519d and at 387dcfa2, alternately, on a quiet machine with 32 cores. The three nights were not tuned on, and both builds got the same scripts.
All workers are new, so the newer build runs the first 32 units of each twice. Each night has 240 passing and 60 failing jobs, as labelled, and no unexplorable state.

| night | last report | limit | core-seconds | of committed units | last report at 387dcfa2 | its core-seconds | of committed units |
|---|---|---|---|---|---|---|---|
| 270117 | 73.8 s | 64.2 s | 2,053 | 1,472 | 72.9 s | 2,074 | 1,892 |
| 270118 | 67.2 s | 60.2 s | 1,927 | 1,365 | 61.5 s | 1,780 | 1,623 |
| 270119 | 66.9 s | 58.3 s | 1,864 | 1,344 | 68.3 s | 1,901 | 1,734 |

The limit is the core-seconds of all processes, divided by 32. A job's own work has fallen to 0.78 to 0.84, and the probation of new workers takes all of that gain.

| phase of 270117 | slot-seconds | half of the workers | 90% | the last |
|---|---|---|---|---|
| `root` | 200 | 37.5 s | 69.4 s | 70.6 s |
| `record-first` | 66 | 25.0 s | 39.4 s | 70.8 s |
| `selection` | 892 | 71.8 s | 73.3 s | 73.5 s |
| `execution` | 566 | 68.6 s | 73.0 s | 73.1 s |
| `execution/ranks` | 79 | 66.0 s | 72.1 s | 73.1 s |
| `execution/verify` | 69 | 43.7 s | 69.6 s | 71.0 s |
| all units | 2,293 | 73.3 s | 73.5 s | 73.7 s |

Half of the jobs had ended after 56.2 s, and 90% after 72.3 s. Until 90% of the workers had ended, the cores were 73% in user mode, 15% in the kernel, 0.2% on disk and 9% idle.
The last job was an election without a barrier, with 284 units. On 32 cores there is no tail: the workers are busy, so each needs less to do. Separate machines were not used.

In each night, 8 or 9 reports differ from those of 387dcfa2 in their findings, 7 or 8 in their states, and 10 to 17 in their coverage. [plans.md](plans.md) examines a part of them.
