# Scheduling

## Problem

1,000 workers die, pause and return late; 400 developers share them; one job can be 100 times heavier than the
rest; and a failover must neither repeat work nor pause for more than 5 s.

## Decisions

**Leases stay out of the log.** Logging them would double the entries per unit and put an `fsync` before each grant.
The ledger's compare-and-swap makes a double grant harmless, so the scheduler is soft state. The price is that a new
leader does not know what is running. It holds the units that were pending for 2 s, twice the heartbeat interval,
while workers announce theirs. Results, their children and new jobs are not held. With the leader stopped under 1,000
busy workers, three runs repeated no unit, and paused for 3.5, 2.1 and 1.6 s.

**A lease request lists the worker's running units.** A grant whose response was lost is then released by the next
request, without a timeout and without counting against the unit.

**Two retry limits.** With one limit of 3, workers that die by chance would leave jobs incomplete; with none for
deaths, a unit that kills its workers would run for ever. A unit's own failures count to 3, lost workers to 20. A
worker that reports its own fault is suspended, since a worker that fails at once would take the most units.

**Fairness by slots held, not by time used.** It needs no history, which a new leader would not have. There are two
levels, developer and batch, so that a developer's small job also passes their own night, and more batches do not
give a developer more slots.

**The scheduler's clock advances at most 0.5 s per step**, so a paused leader does not expire every worker on waking.

## A wrong guess: largest job first

The first order within a batch was by trace size alone. On 40 generated traces with 3 workers on an overloaded
machine, after 9 min 46 s, 3 jobs were complete, 5 were counting their last regions, and 32 had not started: the
counting units of large jobs kept every small job, and its findings, waiting. Root units now come first. They yield
the findings, finish most small jobs, and are the part that cannot be spread over workers. The gain was not timed.

## The leader's lock

With 60,000 jobs on 496 workers, the leader committed about 1,100 units a second with a third of its cores idle, and a commit
took up to 1.5 s. Timing the replica's loop showed 0.75 ms per entry on the leader and 0.025 ms on a follower. The leader took the
ledger's lock for each entry, behind every waiting lease request, and every request took it once more to check for revocation.
It now takes the lock once for all committed entries, and revocation and leadership are atomic copies.

| 30,000 jobs, 512 workers that sleep, one run each | applying, share of the loop's time | time |
| --- | --- | --- |
| before, coordinators with 4 cores | 67 to 82% | 42.0 s |
| after | 16 to 35% | 41.2 s |
| after, coordinators with 8 cores | 14 to 30% | 27.3 s |

By itself it gained nothing on 4 cores, against the expectation: the machine, which also runs the tunnel and the disk's emulation,
was then 86% busy. It removes a limit that no number of cores would lift. With real workers the leader has since committed 2,750
units a second.

Three smaller changes were not timed alone:
- A poll names all unfinished jobs, and cost the leader 7% of a core at 4,800 jobs. Its interval now grows with their number.
- A developer whose build a worker has may be a quarter ahead, not one lease, since results that are being committed count as leases.
- A job keeps its priority for 256 units, not 16. A hard tally has about 100 units in rounds, and waited behind every other job.

A lower priority for submitted code (`nice` 10 and its autogroup), meant to let a worker answer the shared table sooner, changed
nothing on 32 real workers: 1.32 against 1.31 for the skewed job, and 12.7 against 11.4 s with the table on while the run with it
off went from 7.7 to 8.6 s. It was not kept.

## Not measured

Locality (a window of 32 jobs) and [straggler duplicates](stragglers.md) have tests of
their behavior, but their constants have not been tuned on real nights. `local_grants_total` and
`duplicate_grants_total` show their effect.

Finishing a unit and asking for the next are two requests, which a worker sends concurrently. Merging them would
halve the leader's HTTP work, but would make each grant wait for a commit.

## Small jobs behind the same developer's batch

With six long explicit jobs on two workers, a small job under another batch name took 0.3 s, but under the same name it had not
finished after 40 s: it was last in the batch's order of cost. Each submission now has its own share within the batch, and the job
took 0.2 s (one run each, on a loaded machine). Within one submission, the cheapest jobs get a quarter of the slots after 2 s. That part was not timed.

## Units that hang

Twelve jobs of a build whose recovery spins took all four slots of a small cluster. A free slot goes to the developer who holds the
fewest, but none became free before the unit timeout, so another developer's 1 s job waited 3 minutes.

| option | result |
| --- | --- |
| a shorter unit timeout | not built: it fails correct jobs on slow machines |
| run the waiting unit beside the hanging one | not built: it loses no work, but breaks `--slots` and the memory limits, and a second hanging build fills those slots too |
| stop a unit that has run for 2 s, once another share has been below its equal part for 0.5 s | chosen |

The youngest such unit is stopped, so a developer's oldest ones finish or time out. A preemption is no failure. Two more rules were needed:

- A job is a chain of about ten units, and a worker asks for the next unit before its result is committed. The slot would return to
  a hanging unit after each link. For 40 s after a preemption, that worker's slot is therefore free only after the commit.
- With fewer slots than developers, a developer can lose their only slot. They then lose ties for 5 s, which doubles up to 40 s
  until they commit a unit. The first version stopped there. In the fault test on two cores, where correct units took 3 s, developers
  stopped each other 88 times in 393 executions, and one job took over four minutes. Now the claimant must have waited 2 s, and the
  victim must have run three times as long as the claimant's own recent units,
  [within a bound](bugs/cluster-long-unit-delays-the-next-turn.md).

On a loaded machine with two workers of two slots, six jobs of about 1.9 s took 1.9 to 3.0 s beside twelve spinning jobs. Beside twelve
jobs that write a log without end to a shared scratch directory of 512 MiB, they took 1.9 to 4.7 s.

## Scratch space

A unit that filled the scratch directory and then hung kept every worker on that file system suspended until its timeout. A running unit
now polls the free space. On a full file system it is stopped after a period that shrinks with the size of its own files, from 1 s. So the
largest consumer goes first, with no communication between workers.

Three workers with 48 MiB free could use up a unit's three attempts. The cause cannot be told from the error: a target that meets `ENOSPC`
removes its image before any poll. So workers report their free space, and every unit's last attempt waits for a worker with the most.

## Elections

A new leader held the older units for 2 s and granted newer ones at once, and it restarted the round robin in order of submission. With
an election every 10 s, the fourth developer on two slots got nothing in 300 s. The leader now holds all units, for 0.5 s, which exceeds the
workers' retry delay; a late announcement costs one repeated unit. It orders the shares by the log index of their last progress.

## A thousand workers with short units

`bench/leader` then ran 3,000 jobs of 400 developers on 1,000 real workers in one process. Their 51,000 units sleep for 100 ms, so the slots
allow 10,000 units a second. Three coordinators with 8 threads each share one disk, on a machine with 32 cores that runs nothing else.
Three alternating runs of `bench/leader/run.sh bin none`:

| commit | units a second | the leader's core-seconds | slowest single job meanwhile |
| --- | --- | --- | --- |
| 36b1068 | 883, 1,373, 1,688 | 134 to 227 | 20 to 53 s |
| 8727525 | 2,250, 3,798, 5,486 | 41 to 82 | 4 to 18 s |

The spread is not explained. These changes were measured only together, with those to the outputs of units:

- **One frame per call.** HTTP/2 and its system calls were over half of the leader's profile, and the scheduler 6%. Workers and
  coordinators now upgrade one connection each. HTTP/1.1 was not tried: a worker would need three connections, each with a handshake after a failover.
- **Affinity.** A unit goes to the idle worker that last ran its job, or else its build. A developer may wait one tick for a worker
  with their build, if at least eight have it. No worker stays idle for that.
- **Prefetching.** When a build arrives, 1% of the workers fetch it, and a few more with each job. Under a backlog a worker also queues one
  unit, and returns it after 0.4 s. Submissions with few jobs are never queued there, since that would lengthen their critical paths.

Not built: sending Raft entries before the leader's own sync, which would save about 2 ms a unit.

| fault after 3 s; 100 workers, 400 jobs, a loaded machine, one run each | all jobs | slowest single job |
| --- | --- | --- |
| none | 7.7 s, with 91% of the slots' time in use | 1.0 s |
| the leader is killed | 9.2 s | 2.3 s |
| the leader is paused | 10.2 s | 3.8 s |
| all coordinators are killed and started | 9.0 s | 2.1 s |

A group that has restarted campaigns at once, in turns, instead of waiting for the election timeout. After the pause, workers still asked
the former leader for blobs; they now ask it last. The units of a worker that has been silent for 1.75 s are offered to others, but
count as lost only after 4 s, so a slow heartbeat costs at most a repeated unit.
