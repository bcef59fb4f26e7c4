# Warm targets and sandboxes

Unless stated otherwise, figures are from a 32-core virtual machine under a load average of 35 to 100. Variants ran at the same time.

## Problem
Each unit started one or two targets, and on a worker a sandbox for each. A prototype that shared processes between all jobs took a night
from 560 to 464 core-seconds. But one job must not change another's report, and on 500 workers with 40 builds most units have no earlier
process of their build to reuse.

## What may be shared
| option | 75 jobs of seed 2701, three runs | verdicts |
| --- | --- | --- |
| a process serves any job of its build (commit fa3edef) | 59.7, 60.3 and 59.9 core-seconds; 95 processes | wrong |
| **a process serves one execution of one job; a sandbox serves all** | 61.7, 62.9 and 63.5; 365 processes | right |
| restore a snapshot of the target, or fork it | not built | Go's threads do not survive either |

Confirming witnesses and disagreements in a new process does not rescue the first option. A target that caches its check in a global
judges the second job with the first one's check, in the explorer and in the auditor alike, and a pass has nothing to confirm.
`TestHiddenStateOfATargetReachesNoOtherJob` is that target. The 3 to 6% are far below the prototype's 17%, because a night now has fewer executions, and
because a reused heap saves little: the kernel clears 64 MiB of recycled huge pages in 2.2 ms, and Go must clear them too, in 1.3 ms.

The first measurement showed no gain at all. The experiment had opened the previous job's path, and each unit had been repeated in new
processes, which is what the runner does after any error in a reused one.

Within an execution the target keeps the decoded trace and the graph, and builds its program again, so no result of the engine depends on earlier
requests. On four cores only 4 of 248 uses were such reuses: most executions are one unit.

## One sandbox for many programs
The init process takes requests on a socket. It opens the target and the trace through read-only mounts that it has detached, and passes the
descriptors, so a sandbox that was built before the build arrived can run it. A worker builds two per slot when it starts; each has 1.1 MB of anonymous memory.

| option | why not |
| --- | --- |
| the worker passes its own descriptors | they belong to a writable mount, so a target could change a cached blob |
| a PID namespace per program | the target would be PID 1, which ignores its own `SIGKILL` |
| a subdirectory per program | the program could replace it with a link, which the worker would follow when it reads an output |

`BenchmarkRequest`, one request to a small Go program, including its start and end:

| new sandbox | reused sandbox | no sandbox | reused process |
| --- | --- | --- | --- |
| 16.3 ms | 5.7 ms | 4.1 ms | 0.27 ms |

On an idle AMD EPYC, with a coordinator and a worker on one core, 100 traces of three calls took 8.64 to 9.18 s before commit 3a01eee, and
6.86 to 6.92 s with it (three alternating runs): 20 ms less per job.

On four workers with the 75 scripts, the pool is now 0.3% of all samples, and building sandboxes 0.6%; only recordings still build one.

## The rest of the fixed cost
A target takes 10.4 ms of processor time to start and end, where an empty Go program takes 2.9. Preparing the heap is 3.1 ms of the
difference, and the rest is spread over package initializers, of which two execute `CPUID` for 0.4 ms each. Together they are 1% of a night, and were left.
Dropping `net/rpc`, whose reflection keeps all methods in the binary, took the target with symbols from 21.3 to 18.2 MB (other changes lie between the two builds).

## Memory
The first touch of a page that the host has not backed costs about 4.5 s per GiB. An idle target therefore ends before another starts, and an
explorer without shards before its auditor. This was not timed by itself.

| collector of the target | user time | largest process |
| --- | --- | --- |
| 32 MiB of ballast, heap doubles | 36.0 s | 674 MiB |
| 8 MiB of ballast | 3 to 5% more | |
| garbage limited by the pointers to scan, at least 16 MiB | 10% more | |
| the same, at least 32 MiB | 3% more in one pair, 4% less in another | 484 MiB |

The last was chosen, with the ballast kept, because the limit is adjusted only after a collection. The last two rows also switch off the heap
profiler, which the recorder links and which was 1.6% of all samples.

## Equal inputs
23 to 27 scripts of each of three nights repeat another under a new file name. `check` runs one job for them, and copies its report if it
passes, with the name replaced in `coverage`. After a finding each input runs by itself, because a witness holds the name.
A cluster does not do this. Copies from different developers have different builds, each input needs a durable job of its own, and waiting for
another job would lengthen a critical path to save work that 500 workers do not lack.
