# The critical path of a night

`bench/counting` gives each unit's processor time, and the longest chain with a worker per unit. Figures are single runs on a loaded machine, where the
same night varied by 40%; the two builds of a comparison ran at the same time. A job is named by the seed of its coordinated night and its number.

## Problem

On every third job of seed 7101, `selection` units were 312 of 719 core-seconds, and on all of the longest paths (up to 62 s). The executions for the file
system's layer were recorded after the search of schedules, and explored after that, although they do not depend on it.

## Changes

| change | its own gain |
| --- | --- |
| the record command records the executions for the file system's layer, and the job explores them beside the search. The search records them again only if it adds an execution | the path of 7101-125 after its search: 2.5 s to none; of 7101-205: 0.7 s to none. The sum over 59 jobs rose by 2%, within the noise. Reports are equal |
| one server process per distinct handler checks it for a real clock, instead of all twelve | 7.2% to 0.7% of the samples of small jobs |
| two small further executions share a unit, the total has none below 24 ranks, and the parent lists the units of the first execution | 391 to 358 units for 31 jobs, with equal reports and equal core-seconds |

A third concurrent unit for the file system's layer was rejected. The job's trace would have three revisions, whose merge depends on their order, for a gain of 0.4 s.
The price is that the races which the recorder only judges precede the first execution: 1.5 s in 7103-008.

## What failed

| attempt | result |
| --- | --- |
| deferring from half the size | on 29 jobs, the mean path fell from 1.56 to 1.35 s for 6% more work. None of those paths was among the longest of its night |
| deferring as soon as the first crashes of a class cost 50 ms | on 25 jobs with long roots, the mean path fell by 5%. Those roots spend their time on a failing pair or on judged races |
| separate units for confirmation, audit and life cycle from a third of the image size | no shorter path on 8 failing jobs: the search for masked failures is most of that unit |

- **A wrong guess:** Go's monitor thread seemed to take 23% of a recording. That was a build with cgo, which cannot set the timer slack of all its threads:
  8 large recordings took 13.7 core-seconds, and 8.3 without cgo. The figures of the first section and of the first two changes are from such builds.
- The fixed costs are flat. In small jobs no start-up step exceeds 3% of the samples, and all page faults together are 15%.
- Ten times the steps, the bytes or the ranks cost at most 8 times as much for six patterns of 4 ranks and 4 steps.

## The longest paths of unseen nights

At f3f1928, nights 7300 to 7302 had paths of 27, 16 and 12 s. Each night's worst jobs had another cause than the last one's, so four more nights were
ranked, one after each few changes. Reports were compared before and after each change, and are equal apart from the last row.

| change | job | before | after |
| --- | --- | --- | --- |
| the races that the recorder only judges run in rounds of units; the sequential loop runs only if one fails | 7302-201, with 811 races; 7300-191, with 2 large ones | 10.2 s; 5.7 s | 1.1 s; 3.5 s |
| the test of guarantees simplifies the persistence of each change, so that a query does not visit all later ones | 7301-057: its solver in the trial | 8.2 s | 0.2 s |
| the searches for a failing pair take one class at a time, and forget the clauses of the others | 7301-006 | 14.8 s | 6.4 s |
| without a `restart`, the root defers at 0.25 s of one class, or before a confirmation | 7301-171; 7302-031 | 8.4 s; 3.7 s | 5.1 s; 2.4 s |
| a deferred selection continues from the root's progress; its units are half as long; a finding of the contract graphs needs no trial of the file system's layer (measured together) | 7104-093; 7301-017 | 5.1 s; 6.6 s | 2.7 s; 2.9 s |
| a part records the first execution only on demand | 7306-234: core-seconds | 35 | 28 |
| the test of guarantees uses the mutual exclusion of a sector's contents, which the solver proved again for each range | 400 appended lines: the recording; 1,000: the job | 10 s; 56 s | 1.2 s; 1.9 s |
| a barrier is proposed before the assignment that its condition uses | 7303-023: core-seconds; its fix is now tested | 69 | 26 |

A failing race used to precede the executions of the program in the trace. It now follows them, so that their indexes stay valid when it is added later.
The alternative, one join of both searches before any further execution is explored, would delay every failing job for the rare failing race.

| attempt | result |
| --- | --- |
| one query for all violations of a guarantee | as fast as the simplification, with up to 90 times its steps, and one budget for all |
| forgetting clauses between those queries | no gain: the cost was in the formulas |
| dropping a learned clause after 128, 32 or 8 idle visits instead of 512 | from 3 times as fast to 8 times as slow on six jobs, without a trend |
| deferring early with a `restart` too | 6.9 to 3.1 s for 7301-025, and 10.1 to 6.4 s for 7301-003. Left out, because a deferred job audits other restarts, and retains a further execution for a failing pair, so its counts change |
| refuting each class only once in the list of a pair's causes | no gain on nine jobs |
| counting beside the search for masked failures | not built: it gains 1 to 2 s of paths that the tally keeps above 5 s, and a masked finding would waste the whole count |

## What is left

- The tally of a failing job with many unsynced versions takes 5 to 50 s in up to five rounds. Its guard is quadratic in the versions of a file: 15 MB for 48.
- A failing pair is evaluated on the contract graph, on the first execution, on the derived one, and again by the job: 4 to 6 s in one chain.
- The search for masked failures is one unit per execution, of up to 6 s. Its explanations would depend on a division.
- A trial that fails has the chain of a failing job, and the next round waits for it: 3 s per round in 7305-023.
- If a build fails a race, the sequential loop judges all races in one unit: 21 s for 180 races of a 48 MiB script.
- An election without a barrier has rounds of about ten classes, so up to eight rounds follow each other.
- `check` of a median job takes about 0.8 s. A recording is not divisible: 256 MiB take 1.3 s or more, and the root spends 0.3 s on finding that a job is large.
