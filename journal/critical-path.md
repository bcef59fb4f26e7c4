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

## What is left

- The longest paths are single items of the search, mostly the confirmation of a failing pair, and serial rounds of fix trials.
- `check` of a median job takes about 0.8 s. The first start of the servers is 0.4 s of that, because a single job finds no other's result. Running it beside the
  recording would need the job's models and start order before its trace exists.
- A recording is not divisible: 256 MiB take 1.3 s or more.
