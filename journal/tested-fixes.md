# Tested fixes

## Problem

On workloads from 24 public bug reports, the first suggested fix was wrong in 9. "Move X before Y" was circular or impossible,
or named another rank's file.

## Options

| option | result |
| --- | --- |
| add the sync's edges to the graph and solve the guards again | not built: it needs no recording, but misses the sync's own disk calls and any schedule that a barrier changes |
| inject calls in the recorder, by site | not built: it tests something other than what the developer types, and cannot place a barrier outside `if rank == 0` |
| **insert statements in the source, and run the result as a nested job** | chosen: the tested text is the printed text |
| also search for reorderings | not built: the space is large, and most such bugs need a change to the restart |

The search adds the insertions that the remaining orderings ask for, and then deletes each one that is not needed. The result is
minimal in that no insertion can be deleted; it is not proved to be a minimum. Among positions it prefers the one that runs least
often. The barrier calls of different branches are one change. With several findings, their fixes are also tested together,
because a third mistake can hide behind two.

The first unit starts when the job has no other, so it delays no finding and no count. A trial skips only the counting.

## Results

The first run on `night generate --seed 4711`, whose patterns the search was developed on at one small size:
35 of the 60 broken workloads get verified fixes, 31 after one trial
and 4 after three. The other 25 need an update pattern, and get one without a trial. With the edits applied, 25 of the 35 pass.
The other 10 mark no label at all, so their check's `io.reached` is an error once no state fails; the advice says so.

At 985c59c, `crashcut check traces/ -q --json` on 32 AMD EPYC cores, alternately, three runs each:

| | wall seconds, median (range) | core-seconds |
| --- | --- | --- |
| `--skip-fix-tests` | 32.9 (30.8 to 33.7) | 875 (827 to 896) |
| default | 37.4 (35.3 to 37.8) | 997 (944 to 1,002) |

The floor for this design is one more evaluation of 35 of 300 workloads, or 12% if they are of average size; the measured cost is
14%. Skipping the further executions or the second crashes in a trial would cut it, and would verify less than the developer's rerun.

## What failed

- The night's largest workload, 256 MiB in four executions, left its job `incomplete` on a cluster: the recording exceeded the
  sandbox's 2 GiB. Peak resident memory, one run each, cumulatively: 4,764 MiB; about 3,500 with payloads shared between
  executions; 2,392 with a soft limit for the collector; 1,512 once a trace no longer kept its recorder's disks alive. Larger
  workloads keep untested advice, by a logical limit.
- Where ranks wait for each other by polling a file, the first version put the sync before `close`, after the signal, and then
  needed a barrier too. A sync for another rank now precedes the next change that another rank could observe.
- The node that repairs a state was often another rank's write, because one rank starts to fail before the other has finished.
  It is now searched among the classes of the damaged file. A check that fails on a quorum of files still names two ranks.
- A fix repeated the expression of a handle, `open_temporary()`, which truncated the file again, and the empty file passed the check.
  An expression is now repeated only if it provably has no side effect, and a trial counts only if each rank makes the same changes.

## Concurrent trials

Trials ran one after another: three rounds for two findings, and one more for each statement of a fix. The search now assumes that a
missing trial of a growing set succeeds, and that of a deletion fails, and requests all that it meets. In the search's tests, two
findings take one round instead of three, and a third that they hide two instead of six. A deletion is first tried on one execution,
since one failure shows that the statement is needed; only a pass is repeated in full.

## A second reading

For 120 random scripts with races, polling and restarts, all 133 tested fixes were applied and checked again with two seeds. None left its
finding or added one. Reading and single scripts found three faults of the advice. For a script with a `restart` it recommended a temporary
file although the restart was at fault. It said that no tried set works when none had been tried. And a fix stayed "tested" when the
trial of all fixes together still had its finding, which another finding had hidden.
The comparison of a trial's effects had read both traces without their data, so a barrier that made a rank copy other bytes of the same
length was "tested". It now reads the data, except above 16 MiB in a trial that inserts only syncs. See failing-job-chain.md for when trials start.

## Races

A sync can let another rank win a race. The comparison of the effects by rank then rejected each trial, in four rounds, and the advice for an
elected leader was "No tested sync helped". It now ignores ranks, and runs only if a barrier is inserted, since a sync has no side effect in the
script. The critical path of `s4801-006-leader_election` fell from 9.8 to 3.6 s. The ID of its finding had also depended on the winner.
