# Several executions in one job

The last section describes which of them a job now records.

## Problem

A missing barrier passed 500 of 500 seeds, because latencies of 50 to 250 µs never stall a rank. An unrelated `mkdir` hid another
bug by putting two directories on one metadata server. Two seeded races in stripefs need one call between two requests of another;
four more look-ups before the call took one of them from 40 of 100 seeds to 0 of 300.

## Choosing executions

| option | result |
| --- | --- |
| more seeds | the figures above |
| random long delays | kept only to fill an explicit `--executions N`; not measured by itself |
| one execution per rank that runs ahead | not built: 64 executions for 64 ranks |
| ranks one after another, in both orders | two executions order every pair of ranks both ways. They find the missing barrier for each publisher |
| a whole call before each request of a conflicting one | finds both seeded races, in executions 3 and 8. One instance per pair of call names, relation and request; races that share no rank at one time share an execution |
| number the directories of a server, and move them by one bit per execution | log2(n) placements separate every pair. The first two ride on the two rank orders |

A plan only delays messages, so each execution is one that the system can have. A hold ends when nothing else can run, or when a
rank polls: it makes more requests without a disk call than any rank did in the first execution.

The second race still passed once it was recorded: each byte and the size were legal by themselves. The oracle now requires one order
for a write and a truncate that race with nothing else.

## Cost

Core-seconds on a loaded machine, one run each, for the first 60 workloads of the night of seed 1:

| | `--executions 1` | default |
| --- | --- | --- |
| `record` | 69 | 90 |
| `check` | 35 | 117 |

Further executions are recorded in process, so they cost little beside the 12 server processes of the first. Each is evaluated in
full. Ranks that run the same lines could skip one of the two orders, but a check can treat them differently, so they do not.
Recording a checkpoint of 1 GiB takes 13 GB of memory instead of 5.

## Work units

Each execution runs the units of an ordinary job, wrapped with its index, so no engine knows about executions. A job had one
waiting join; it now has one per group. A witness first embedded only its own execution. The fault tests then failed, because they replay
a job's earlier crashes with the final witness's trace; a witness now embeds the whole file.

Two seeded file system bugs got two and three IDs, because the ID names whichever consequence an execution shows first. Merging in the
report would retract a finding, and evaluating the executions in turn would delay every job. Only a result with such a finding now waits
for a grouping unit. The explicit engine does not group across executions.

## A rank that ends with an error

Such a schedule was discarded, so a missing barrier before a directory rename passed.

| option | result |
| --- | --- |
| make the job unknown | names no race, and hides the crash bug in the same schedule. Kept for executions too long to record |
| end the trace at the error | loses the call that the rank should have waited for, which comes later |
| let the other ranks run on, and fail the states after the error's event | chosen. Witnesses, counts and tested barriers needed no special case |

The first ID named the failed call, so one missing barrier gave one finding per call that can fail. It now names the racing call.

## Turns and one preemption

Once the [schedule search](schedule-search.md) covered the program, these executions served only the file system's layer. They
still came from six relations between calls, kinds of exchanges by their stacks, late races, a packing of races and four kinds of
holds. Ranks now take turns, and one is preempted before a request until the others reach the barrier. For two ranks that is
every schedule with one preemption, apart from the repetitions of a loop. The preempted rank continues last, so late races need no rule.

| option | result |
| --- | --- |
| `schedule.Search`, with a server as the location of each request | not built. Nothing commutes on a server, so there is nothing to reduce; its free switches give ranks! orders, and phases would multiply |
| a preemption before every conflicting request | 296 executions for two renames and a loop of 80 reads; 41 with one per line and request |
| those in every workload | 7 to 100 per night job with several ranks, 20 in the median, each as long as the job |
| none above 128 requests | loses a truncate that races with the writes of 4 ranks, which only a mutant's own workload has |
| above 128 requests, only changes of one path | chosen. A sync that races with an unlink is then found in short workloads and by the suites alone |
| the preempted rank only continues last | the other rank's own sync hid that race in all 174 scripts of the quick suite that have both calls. In a short execution it therefore also continues after each conflicting call |
| the first iteration of a loop is preempted | its later iterations overwrite the result; the last one finds that truncate |
