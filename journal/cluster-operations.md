# Priorities, batch-system workers and large ledgers

All figures are from one shared 32-core machine, with three coordinators and four slots, and from one run unless stated.

## The interactive class

| option | result |
| --- | --- |
| count an interactive submission as one more developer | Beside ten nights it gets an eleventh of the slots. Not built |
| keep slots free | It slows every night. Not built |
| a level above the developers in the tree of shares, with immediate preemption | **Chosen.** The batch class keeps its oldest half |

A preemption reaches its worker with a heartbeat, which alone took up to the whole second. Holding heartbeats as long polls would have
changed the detection of dead leaders. Instead, a worker whose slots have all been busy for 250 ms sends four a second; it makes no other
call then. At first a class was demoted like a developer, and on one slot a night then committed 2 of 10 units in 150 s.

Beside two nights, the first unit of nine interactive jobs started 0.11 to 0.41 s after the start of `submit`. Three batch jobs took 0.11
to 0.16 s, because a night's units are short. So the class matters beside long units, which only the scheduler's simulation covers.

## The end of a batch

| remaining time, as a multiple of the elapsed time | night of 40 jobs, at 40% (true: 58 s) | night of 120 jobs, at 43% (true: 77 s) |
| --- | --- | --- |
| unfinished jobs over finished ones | 14 s | 88 s |
| the same, with the committed share of each job's units | 13 s | 53 s |
| **chosen on the first night:** the first, plus the unfinished jobs' share of the processor time | 29 s | 116 s |

On the second night the estimate was 1.1 to 2.2 times the true value, until the last two jobs. No formula foresees one long job.

## Workers under Slurm

A clean exit was a loss: it filled the list of lost workers, and 20 preemptions could end a job. The last heartbeat now returns the units.
Slurm signals the units' processes too, so a stopping worker reports no error.

The recipe ran under Slurm 22.05 on one node: a night of 40 scripts, through six cancellations and preemptions. 3 of 12 workers were still
lost, because Slurm repeats SIGTERM and a second signal had its default effect. After that fix none was, and all 40 reports were right.
Meanwhile the workers' credential lasted 8 s, and the authority made 47 steps of rotations.

## The record of lost workers

Followers polled the leader's list each second and kept it in a file. It lacked the incarnations, so a worker that restarted during an
election was never listed. The ledger now has the workers, as differences that the leader proposes. The file and the list are deleted.

## Many retained jobs

With 84,000 cancelled scripts, which are as many blobs as 42,000 finished ones have:

| | before | after | change |
| --- | --- | --- | --- |
| `nodes wait` | 22 s | 4 to 8 s in three runs | 16 reads at once, in a round that starts on request |
| an idle coordinator | 0.18 cores | 0.08 cores | a round every 25 s instead of 5 s |

`nodes wait` still reads every byte, so with large traces the disks' bandwidth bounds it. Trusting earlier reads would miss damage since.
