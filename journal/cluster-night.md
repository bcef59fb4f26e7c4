# A night on 500 workers

## Bounds

A plain night is 170 to 260 core-seconds on the workers, which is 0.5 s on 500 of them. Forty clients need 5 core-seconds, or 0.6 s on their
8 cores. The floor is therefore about 1.1 s plus the longest chain of dependent units, and only that chain is far from its bound.

## How the bottleneck moved

Seed 2701, one run each. The changes between two rows were not timed separately here; their own entries have what is known.

| commit | night | workers | last report | core-seconds | limit |
| --- | --- | --- | --- | --- | --- |
| af4fddf | with restarts | 48 | 42.1 s | 1,073 | joins that searched second crashes, for up to 20 s |
| 6d2ddae | plain | 48 | 25.9 s | 331 | 23 jobs with a chain over 2.5 s |
| 5104f68 | plain | 500 | 12.6 s | 162 | 6 such jobs, all broken; submission took 1.7 s |
| d31e81a | plain | 500 | 12.5 s | 177 | the same slowest job; submission took 0.8 s |

At 5104f68 that job explored for 1.5 s, explained for 2.5 s, recorded its fix for 4.6 s and explored it for 1.7 s.

In ten nights, 500 workers have no idle slot from about second 1 to second 5, and the leader commits 2,000 units a second on 3 cores. The
clients need 12 to 16 core-seconds, which is most of the 2.7 s of submission. Neither sets the end: one job of 54 core-seconds does, so 996
workers are no faster than 500.

## What failed

- A night with restarts went to 500 workers before it had finished on one machine. Its units ran into the 3-minute timeout and held half of
  the workers during the next measurement. The search for second crashes had no bound past its first limit.
- Printing JSON reports in order of completion broke the project's own tests, which match lines to inputs by position. Users' scripts would
  break too, so only text is printed in that order.
- The night with real data did not finish in 110 s. The run kept no timeline. On one machine, five `trailer_checksum` jobs took 1,430 of
  that night's 1,950 core-seconds. Three correct ones exceeded the run budget, one of them with a finding, and a fourth was unfinished after 130 s.
  This is the case of the deleted payload rule in `checksum-rules.md`.

## After the units were divided

`bench/counting` ran every script of several nights, each on one core, and ranked the critical paths. That list chose the work.
The seeds differ between the rows, and `work-splitting.md`, `recording-stages.md`, `rank-groups.md` and `demand-driven-solver.md` have the parts.

| commit | jobs | unfinished after 60 or 100 s | other paths over 5 s | units over 3 s |
| --- | --- | --- | --- | --- |
| e8512a5 | 2,700 | 9 | 61 | 67 |
| 88bc16e | 2,700 | 4 | 18 | 26 |
| 66179b1 | 3,300 | 1 | 10 | 19 |

A night of a second author's generator then had eight jobs of 20 s or more on their path or unfinished, mostly from causes that
`bench/night` lacks (`check-outliers.md`). One generator is too little to find cliffs. Seven fresh nights had no path over 9 s, and yet the
ten measured nights had a job of 29 s, so seven nights are too few as well.

Ten nights are 3,400 core-seconds and 4,500 slot-seconds, or 9 s on 500 workers, and 99% of the jobs end after 10 to 11 s. One
`download_resume` job, 8010-071, sets the end. On 1,000 workers the wait for blobs grows tenfold and submission takes 8 to 12 s, so nothing
is gained; the coordinators' links are the likely cause, which was not isolated. In those runs 5% of half of the workers' units took
over 1 s of wall time, and the longest 15 s.

## What the cluster adds to a night of scripts

`bench/leader` had synthetic jobs, which showed none of the waits below. It now records the units of a real night and replays them, with their
results and blobs. Seed 7001 with `--coordinated` has 3,450 units, 4 MB of results and 41 MB of blobs. All figures are from one machine with
32 cores at a load average of 35 to 110, where the 500 simulated workers are themselves the limit. So only the counts predict separate machines.

| change | before | after |
| --- | --- | --- |
| The client's window counts bytes, so a night of scripts is one round. The later of five rounds had competed with the workers' outputs | submitted in 2.2 and 2.4 s | 0.4 s twice |
| A unit verifies its cached blobs with XXH3 on a mapping, not with BLAKE3 | 12 to 15 ms for the target; a worker's own core-seconds for 21 jobs 4.3, 4.6, 4.3 | 4 to 5 ms; 3.6, 3.6, 3.3 |
| A worker has the timer slack of its targets. The runtime's monitor thread was a sixth of its time | 3.6, 3.6, 3.3 | 3.1, 3.2, 3.0 |
| The delay before a withheld error is confirmed is divided by the number of workers. The test of a fix can end with such an error, four times in one chain | 1.0 to 1.1 s per link | 0.5 to 0.6 s |
| A multiplexed call grows its stack once, at its start | copying stacks is 7.5 and 8.1% of the leader's time | 4.0 and 4.5% |

Not timed alone: the search for modules parses only scripts that contain `load(`, which was 16% of a client's time and serial; the first jobs of a batch wait
25 ms instead of 250; the search for an idle holder ends at the first of the best kind; and the memory reserve refills 0.5 s after a unit, not during its commit.

What remains:

- A hop from the end of a unit to the start of its child has a median of 14 ms with the coordinators on a tmpfs, and 24 to 29 ms on a busy disk. It has
  four serial syncs, and a fifth with an uploaded output. Sending entries before the leader's own sync would save two.
- A unit is one lease, one completion and about one heartbeat, and costs the leader 1.6 to 2.5 ms here. The profile is flat: the ledger and the scheduler
  are about a tenth. The guess had been 10,000 to 30,000 units a night; at 3,450, batched grants and commits were not built.
- The two followers send 275 MB per night, mostly traces of 16 to 550 kB, because only 39% of the grants go to a worker that has the trace. Ten nights
  therefore need about 7 s on two links of 200 MB/s, unless there are further storage nodes. Passing such traces between workers was not tried: it costs a handshake each.
- A worker asks for its next unit before its result is committed, so under a backlog a child rarely stays on its parent's worker. Waiting for the commit would idle the slot for a hop.
- Trusting a cached file for a few seconds was rejected: `bugs/disks-08-flipped-bit-in-cache.md` had that cause.

## Why no further machines were used

The goal was 5 s on 500 workers. At `857da7c`, three unseen nights had critical paths of 11 to 22 s on one machine, each set by one failing job. More machines
cannot shorten those, so a run on them would have answered no open question about that goal.

## Not built

- Choosing the representatives of second crashes is one unit, and the tally waits for that search.
- Further executions and dictated schedules are recorded in one unit.
- A count that ends over its budget still takes 3 to 10 s of rounds. Such jobs ended the nights 8001 and 8003.
