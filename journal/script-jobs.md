# Recording on the workers

## Problem
`submit` recorded a night on the developer's machine, for 13 to 19 s on 32 cores.

## Where the trace goes
| option | result |
| --- | --- |
| wrap every later unit with the trace's hash, as the trial of a fix does | the fix unit, affinity, prefetching and each client command would need to know |
| rewrite the job's spec in the ledger | reuse and repeated submissions compare the submitted spec |
| **the summary holds the trace, and `Spec.Resolve` applies it** | chosen. Grants and clients see the spec of an ordinary trace, so witnesses, `states` and `continue` did not change |

## How it is recorded
The unit runs the target's `record` command, not a request of the protocol. Every target with scripts has it, its messages are those that users
know, and each job gets new servers. Those 12 processes cost about 75 ms per script on a loaded machine; sharing them would let one job change another's trace.

The submitter only compiles the script to find its modules, so syntax errors and missing files are still reported at once. For 75 scripts of seed 2701 it used
0.45 core-seconds, and the reports of four workers were equal to those of `check`, apart from job IDs and statistics.

A recorder's exit status is a script error only if the scratch space never ran low during the run, and no signal or limit ended it.
An unrecorded script has the cost of a large job, so large jobs are found early and start at once, while small ones fill the gaps. Other values were not tried.

## What is left
A recording was one serial unit, and two of those 75 took 5 and 7 s. [recording-stages.md](recording-stages.md) divides it.
