# Plans and steps

Figures are single runs of `bench/counting -reuse` on four cores of a heavily loaded machine, where one job varied by up to 40%. A job is named by the seed of
its coordinated night and its number. A path is the longest chain of processor times with a worker per unit.

## Problem

On 504 workers a night took 16 to 32 s, and the cores were idle for most of it, behind the chains of a few jobs. The division of the selection was
hand-written: the recorder drove the search through a callback, in one of ten modes from its context, and stored its progress in a coverage entry. The
division decided the results, so a second selector imitated it for `crashcut record`, and [a known gain](critical-path.md) was left out.

## Design

`internal/step` has plans, steps and their grouping. `judge.Plan` is the selection, and `recorder.Session` records one named schedule per call.

| decision | alternative | reason |
| --- | --- | --- |
| the plan runs in the target, and the job sees bytes | in the service | steps within the plan's unit need no encoding, and share the recording of their class |
| outcomes wait in the queue, and a fixed loop adds them | a snapshot of the known causes per round | one unit would repeat each confirmation of a round |
| no job evaluates pairs of crashes on its first execution | only a small job does, as before | that choice was the reason for the second selector, and for three work limits that aborted a class |
| a failing pair retains a repetition of the first execution | the execution that the contract graph derives | that was tried first: the witness of 640217-072 then said "some ranks run ahead of others", although it needs no race |
| the root never searches | it searches for half a second | the unit of the races existed anyway, and the exploration starts earlier |
| one plan has the search and the races | two plans | a failing race needs the search's executions for its index. A join over both would also wait for their explorations |
| a large job still has two plans | its root records the first execution before any search | that puts up to 3 s before the search |
| a step is a fixed number of races | one race | the races of a step share the representatives of their scenarios, so a free grouping would change results |

The record command still has to learn that a job runs it: two variables name the file for the plan of the races, and the size limit. No cache of steps
was built, since the jobs of scripts share little.

## Gains

Every sixth job of night 905331, which was not used for tuning. The three builds ran at the same time, and all 50 reports are equal.

| build | core-seconds | of these, root and selection | median path | longest path |
| --- | --- | --- | --- | --- |
| before | 185 | 99 | 1.11 s | 10.3 s |
| the plan, with one audit of footprints per job | 179 | 95 | 0.97 s | 9.1 s |
| and no exploration of a production race that refines a counted execution | 169 | 79 | 0.92 s | 7.5 s |

On every fourth job of 640217, the plan changed 2 of 75 reports: those with a failing pair count one more execution.

| change | job | path before | after | cost |
| --- | --- | --- | --- | --- |
| a step is predicted with its successors; rounds grow with the search; at most two rounds of pairs | 770103-016 | 7.0 s | 5.2 s | 29 to 37 core-seconds, for smaller units |
| | 770101-046; 770102-021 | 4.7 s; 8.6 s | 4.9 s; 8.2 s | 27 to 36; 63 to 68 |
| | 770101-020 | 11.3 s | 12.7 s | none. One class takes 2 to 3 s |
| failing executions are explored beside the search | 770103-016 | 5.2 s | 4.3 s | not its own gain: the kill of the job alone came between the two runs, and ends this search earlier at its budget |

### Against 387dcfa2

These runs of `check` include all other changes up to the kill of the job alone. The two builds ran at the same time.

| jobs | core-seconds | reports |
| --- | --- | --- |
| every sixth of 905331 | 200 to 183 | 46 of 50 have equal counts and finding IDs. Three newly fail after a kill of the job, and one has other counts |
| the 21 broken ones of 270117 with a `restart` or a race | 231 to 176 | no verdict changes, and no finding is lost |

| difference in the second row | jobs | cause |
| --- | --- | --- |
| one more execution, or another one | 7 | the repetition of the first execution |
| another witness of a failing pair; in 007, with 7 crashed servers instead of 1 | 4 | the repetition; two were compared without the kill of the job |
| a further finding, after a second crash | 1 | the plan; it appears without the kill of the job too. Its mechanism was not traced |
| two executions fewer | 1 | a job without a `restart` no longer repeats its executions when its search ends at the budget |
| the assumption `restart begins after write-back` | 5 | the kill of the job |

`termination/each-rank-group-repeats-the-failing-pairs` takes 348 s on one slot; it had taken 259 core-seconds on another machine. Its confirmation rose from 12 to 21 s.

## Refinement

A key of each server's disk calls omits the order between servers, so it could hide a production client that waits for too little. `trace.RefinesAny` also
requires every order of the counted execution, and an equal order among the calls, which the oracle reads.

| test | hits among the production races with turns, in 38 jobs |
| --- | --- |
| equal disk calls and an equal order | 23 of 56: sessions and leases add edges |
| refinement, with the whole setup and the recorded order of calls in the key | 2 |
| without the files that a server writes at its start | 12 |
| and with the calls sorted by rank | 56 |

The root passes the generating edges to the plan, typically one for two events. Recording the counted execution again instead would cost about half of the gain, by an estimate.
Races with a pause are always explored: their request numbers differ on production servers, and they were 2 of 105.

## What failed

- **A wrong guess:** that the search could run ahead of its joins by only recording. A class of 770103-016 takes 21 ms to record and 45 ms to evaluate, and
  its rounds have 15 to 64 classes. Recording 300 in one unit would take longer than all rounds. The length of a unit mattered, not the width of a round.
- The races first got the job's run budget. With `--run-budget 1`, their scenarios reached a limit, and a passing race was retained.
- Larger rounds did not shorten the searches that end at their budget after about 200 classes.
- The repetition of the first execution evaluates the pairs of every group of ranks. For `series.star` of `termination/pairs-of-rank-groups-have-no-total-budget`, each of 8 groups then
  used its whole budget, where the derived execution of 387dcfa2 reached a limit early: 913 core-seconds instead of 116, on a loaded machine. A quarter of the budget per group,
  in a further execution whose first crashes fail, leaves 152. With 3 ranks, 387dcfa2 also reports that bug as a finding of a second crash, and this build does not, with or without that change.

## What is left

The targets of 0.7 s per unit and 2.5 s per path are not met. Night 640217 had 137 of 3,255 units above 1 s, and 12 or more paths above 2.5 s, before the last two changes.

| job | path | cause |
| --- | --- | --- |
| 640217-047 | 26 s | the first class with its confirmation is one step of 18 s; a `lifecycle` unit of 17 s runs beside it |
| 640217-052 | 6 s | a failing pair is evaluated on the contract graph, on one or two recordings, and again by the job. 2 s of that step list the causes of pairs |
| 640217-202 | 8 s | first crashes of all ranks in one step of 3 s, and pairs of 2.5 s that are predicted at 0.4 s |
| 770102-096 | 6 s | four recordings in `record-first`, and then the first execution on production servers |

A class with its confirmation has to become several steps, and a retained execution should receive its classes from the step that has confirmed them.
Explorations, scenarios, fix trials and the tally still have their own splits and joins.
