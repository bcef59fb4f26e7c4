# Stragglers and short units

## Stragglers

A unit was duplicated after 15 s. So one of 1,000 workers that was 20 times slower moved the last report from 7 s to between 35 and 49 s, while duplicates
of long units took an eighth of a suite's slots.

The leader now keeps a mean and a deviation for each kind of unit, as a multiple of the predicted work if there is one. A unit is late beyond the mean
plus three deviations, or beyond twice its time on another worker. A worker that loses against a later copy is *slow*: each of its units also runs elsewhere, until it
finishes one in time. Duplicates that rest on an estimate get at most a twentieth of the workers.

The last report of 320 jobs of 11 units of 1 s on 1,000 workers in `bench/simulator`, one run each:

| version | workers | none slow | 10 slow |
| --- | --- | --- | --- |
| duplicates only on idle workers | on probation | 9.1, 9.2 s | 13.3 s |
| a late unit also joins the ready ones | on probation | | 9.5 s |
| the same | trusted | 7.1 s | 9.0 s; 7.9 s without predictions |
| three deviations instead of four | trusted | 7.2 s | 8.5, 9.4, 9.6 s |
| the same | on probation | 10.1 s | 10.8 s |

So with trusted workers the goal of 20% is missed in two runs of three. A prediction that is wrong by up to a factor of 1.5 leaves a late unit
undetected for up to 3.9 s. With log-normal durations and no predictions, duplicates and audits together took 7% of the slots' time.

With real units, the job of the reproduction takes 2.6 s when it starts on a worker that runs for 20 ms of each 400 ms, and 1.7 s otherwise.

| rejected | because |
| --- | --- |
| Three times one global mean | Kinds differ by a factor of 100, and the long ones are always late |
| Suspending the loser | A cold cache also loses a race. A second copy costs a healthy worker nothing, and measures its recovery |
| A calibration loop on the worker | It sees neither a slow link nor a pause between two loops |

## Short units

3,000 jobs of 109 units of 25 ms need 40,000 commits per second, and the leader managed 7,600. The worker that produces children now packs consecutive ones
into a unit of the kind `unit-batch`, by their predicted work. Its members' summaries are merged, and their children become its own. The ledger and the scheduler
see ordinary units, and the batch is deterministic, so votes apply to it. The leader only names the duration: that at which the load makes 2,500 commits per second.

| duration of a batch | commits | last report, for 8.2 s of work |
| --- | --- | --- |
| no batches | 327,000 | over 40 s |
| by the busy slots, up to 333 ms | 43,000 to 48,000 | 11.7 to 28.3 s |
| by eight times the busy slots, up to 400 ms | 33,000 | 10.1, 11.0, 11.2 s; 11.7 and 12.8 s on new workers |

The first rule gave the roots of a night short batches, because few slots were busy yet. The simulator and all three coordinators shared four cores, and used most of them.

Leasing ranges of siblings was rejected: each member would still be a unit of the ledger, and two workers' ranges would not be comparable. Running a child in its parent's
grant is not built, so a chain of short units has one commit for each.

## A backlog

After a minute each waiting job counted as starved, and got one unit in turn, so that none ended. A starved job now keeps its precedence for 256 units.
That alone gave 60 jobs in an early 30 s and 13 in a late one, because a root changes its job's cost, and another job then won the tie. With ties going to the job that has begun, they are 86 and 84.
