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

## Not built

- Choosing the representatives of second crashes is one unit, and the tally waits for that search.
- Further executions and dictated schedules are recorded in one unit.
- A count that ends over its budget still takes 3 to 10 s of rounds. Such jobs ended the nights 8001 and 8003.
