# Defective workers

One of three workers that passed what had failed made 7 of 24 failing jobs pass, and later jobs reused them. Counts never fall and
findings are never retracted, so a wrong result must be stopped before its commit, or its whole job replaced.

## Designs

All three are one mechanism with different conditions for a second evaluation (`scheduler/votes.go`). The figures are from
`bench/simulator` with new workers, against three coordinators on the same four cores of a loaded machine.

A night of 300 jobs of 11 units of 220 ms on 500 workers is 1.44 s of work. Each figure is one run.

| design | last report | slot time, as a multiple of the work | wrong reports with 5 defective workers |
| --- | --- | --- | --- |
| cheap: audits only (`--disable-probation`) | 2.2, 2.3 s | 1.04 | 3 |
| full: probation, the default | 3.7 s; then 3.8, 3.5 and 2.1 s on the same workers | 2.01; then 2.02, 1.76 and 1.04 | 0 |
| `--verify-results` | 3.7 s | 2.01 | not run |

A night gives each of 500 workers only 13 results, so probation lasts for nearly three nights, and doubles their work. It is the default because only it keeps the reports right.

Real units cost more than that count suggests, because the longest run first. On 32 new workers, night 270117 took 2,053 core-seconds, of which the committed units had 1,472.
On four, 50 of its kind had 86 withheld results in 69 s of slot time, beside 489 commits in 234 s. Audits of short units could earn the same count for less; that is not built.

With real units, the reproduction has 24 of 24 right reports, and the worker was suspended after 15 s of a batch of 40 s. A night of 40 scripts with
`--verify-results` on four workers had no two different results of one unit.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| What does the leader keep of a withheld result? | Its hash. The result that decides the vote is committed. If the other worker leaves, the first runs the unit again | The result: its blobs would have to stay alive, and a commit without a request needs a second path |
| When does the second copy run? | At once, so a chain of units takes as long as before if slots are idle | Afterwards, which doubles the critical path. Children of unconfirmed results, which the ledger would have to hide and undo |
| And for a build without any result? | After its first result | At once: a hanging build took two slots per job, and the test of the documented delays never found its one worker |
| And in a cluster of fewer than 20 workers? | Only on a worker that would be idle. A long unit is stopped if a short job of its submission needs that worker's vote | At once: one long unit took both of two workers, and short jobs did not end in 80 s |
| What earns trust? | 32 confirmed units, with each of passed states, failed states and findings. A worker repeats a confirmed unit for a class that it lacks | A count alone: the defect of the reproduction spares all passing units. Waiting for a failing unit: most of 500 workers see none in a night. A count of 16 misses a defect in 15% of the results once in 13 workers, and 32 once in 180 |
| Who has trust? | The process. The ledger keeps it over elections | The name, which a new machine can take |
| Are workers of one machine exempt? | No; they confirm each other only if no other machine can | An exemption for `cluster up` would save 32 units per worker, and miss a defect of one process |
| Does a lost vote suspend? | It only ends trust, which already protects the reports. Then the worker repeats the unit until it has deviated six times, and others repeat it three times as often | Suspension at once: a developer's build can be nondeterministic, and would suspend healthy workers. If all workers deviate equally often, the six deviations fall on the suspect with a probability of 4⁻⁶ |
| What happens to the jobs of a convicted worker? | They become `incomplete`, and successors evaluate them twice | Subtracting its results, which lets counts fall |

## Checkers

A checker's units divide by the clock, and their blobs hold timings. The first version gave up on a kind of unit after three different
results, in each job. On eight traced programs, nearly every job then ran its root, its steps and its runs three times, and its verdict
was still unconfirmed. Now the leader learns such kinds once for all jobs that are not hermetic, and compares only their judged states and findings.
A result without those is committed at once.

## What remains

- A wrong output of a checker's run passes into the next unit's input, where both evaluations read it.
- Two evaluations use different partitions of the shared table, but over several units one worker can write to both.
- Two workers with the same defect on different machines outvote a third.
- A conviction repeats each retained job with an unconfirmed result of the worker, whatever its age. In a small cluster those are most jobs.
