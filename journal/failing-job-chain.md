# The chain of a failing job

## Problem

A broken job ended most nights. Its steps ran in one chain: explore, explain, search the life cycle, confirm, audit, wait for all
executions and second crashes, record the fix, evaluate it, and two joins. The "join" that held the second to fifth step took up to 2.8 s,
and was first taken for the cost of explaining. A profile of 52 failing jobs (194 core-s) gave explanation 3.2 core-s. The rest of
the join was the target: opening the trace, and three to six whole images.

All figures are processor seconds of single runs from traces, on a loaded machine, with cold processes.

## Options

| option | result |
| --- | --- |
| explain in parallel, by cause or by shard | not built: the join takes 0.02 to 0.2 s once it only explains |
| start trials from the first failing shard | not built: shards end at about the same time, and each would start its own copy of a trial |
| run the whole fix search early | rejected: it would take the findings of later executions for new ones, and try to repair them |
| **start its first round early, as a cache for the fix unit** | chosen: the advice stays a function of the job's final findings |
| start the tally before the life cycle ends | not built: a finding of the life cycle changes the categories, and a count would publish an unconfirmed finding |
| a trial without the file system's oracle or its scenarios | rejected: a fix can reveal a bug there, and "tested" promises that none appears |
| always confirm, audit and search in three units | rejected: each opens the trace again. Only executions with costly images do |

## What each change gains

| change | job | before | after |
| --- | --- | --- | --- |
| the join only explains, and starts the trials: time from the join's start to the trial's | 2701-023 | 1.79 | 0.10 |
| the same, where the trial also waited for second crashes | 7103-055 | 2.19 | 0.02 |
| one unit per costly sample: longest unit on whole images before the join | 2701-023 | 1.77 | 0.58 |
| a trial has the audit budget of a further execution: its replay unit, undivided | 2701-023 | 2.07 | 1.08 |
| past a skipped failure, only the tasks that failed run again: the search | 2701-023 | 1.28, with about 0.2 of set-up | 0.64 without it |
| a large trial selects its further executions beside its recording: the selection's delay | 2701-023 | 1.12 | 0 |
| a read of a file that no other rank changes is no race, so the trial records no further schedule: its selection | 7104-037 | 1.73 | 0.44 |
| the fix unit receives the trials' results itself | all | 3 units around a trial | 1 |

A script was also parsed again for each ID and each ordering, which took 0.4 of those 3.2 core-s.

## What remains

Together with the other changes of the time, the critical paths of 2701-023, 7103-055, 7101-104 and 7103-000 fell from 11.9, 7.1, 6.1
and 5.2 s to 2.5, 2.2, 2.4 and 1.8 s. That of 2703-001 is 5.2 s, of which the selection of its trial's further executions takes 3.3.

On 75 jobs of one night, from traces, whole images and application replays took 12% of the work, the cross-check 8%, and explanation 0.6%.
The audit's budgets stay, because they are what catches a false pass. A whole image of the largest JSON workloads takes 0.5 to 1 s, mostly
in the stock interpreter, which is the audit's reference.

## Fixes inside restart

The second trace is not stored, so the fix unit asks the target for the calls of the witness's restart, and places syncs among them as
it does in `run`. Where both share the faulty code, the early trial has removed both findings, and no further trial runs. Otherwise the
job gains a trial after its second crashes: the path of 7102-005 grew from 1.4 to 2.1 s.

## The failing jobs of a coordinated night

Single profiles of 58 failing jobs of `--coordinated --seed 4801`, 144 core-seconds, on a loaded machine:

| step | core-seconds | change |
| --- | --- | --- |
| test of the guarantees | 9.2 | 5.7, once a class without conflicts relies on the test of the first execution, and one history serves both steps |
| exploration of recorded executions by the selection | 8.5 | none. Skipping the samples of second crashes that known rules exclude saved 3.6% on 55 jobs with a `restart`, but lost files of a finding, and was removed |
| whole images | 7.7 | none |
| search past a failure | 6.3 | none. It could skip the executions for the file system's layer, and would miss a masked failure that needs their placement |
| explanation, with the assumptions | 3.6 | none |

The trials of the 34 jobs that have some take 16.5 of their 58 core-seconds. A trial on the contract graph alone would take a quarter of that, but would call
a sync tested on a build whose sync is broken.

## A finding with many classes

`s4802-102-cesm-pointer_first` has 676 failing classes in 148,000 nodes, which share the 75 versions of a pointer. Its explanations took
37.6 of its 80 core-seconds. Single profiles, cumulatively:

| change | core-seconds |
| --- | --- |
| each edge is tested for relevance once per finding, and the solver forgets its learned clauses between classes | 20.2 |
| the shrinker moves the crash point by masking a prefix instead of closing a set, and the search for a trigger starts at its call | 15.3 |

The first alone halved the time of the assumptions. A first guess of the least crash from the formula's window gained nothing: the time
was in the watches of earlier classes, not in the number of queries. The reports of 58 other failing jobs are identical, and their cost is unchanged.

## The cross-check of an encoded string

`s99022-040-index_rebuild-stale_index` took 118 core-seconds. Its `restart` writes the JSON of up to 144 names, and the cross-check read that file on single
crashes through its symbolic bytes and lengths. Deciding the segments instead leaves 69 for the bytes alone, and 26 with the length. The report is identical.
