# The variables and the software of a checker

## Problem
A checker had none of the user's variables. `trace` ran it 30 to 45 times, with and without them, to guess whether one mattered. That took most of the time of a small
trace, and missed a variable that matters on other states. `OMP_NUM_THREADS=1` replaced a checker's own default. With another reader on a worker, a correct program failed.

## Variables
| option | why not |
| --- | --- |
| detect the use of a variable | a shell and Python copy all of them at their start |
| only declared ones, as for Go programs | a forgotten one is a silent false pass |
| store the values in the trace | traces and witnesses are passed around, and would hold secrets |
| `submit` sends all, apart from a list of credentials | built in ff7f1e93, and replaced. That list is a guess, a leak cannot be undone, and the ID of a CI job makes each repeated submission another job |
| **all on the user's machine; on a cluster, those that the checker's file names and those of `--variable`** | chosen. A variable that only a library reads remains a false pass of `submit` |

A variable that is set only for `trace` would now be dropped silently. So the trace keeps the names that a script mentions, and a job without one is refused. That rule reads
the script's text, but can only refuse. The sandbox's init process runs before the confinement, so a submitter's variables reach it under a prefix: `LD_PRELOAD` would otherwise escape.

## Software
| option | why not |
| --- | --- |
| hash the files that a run opens | exact, but `submit` would run each of 300 checkers for about a second |
| pin at the time of the trace | each upgrade of a library would invalidate all stored traces |
| hash a whole environment | conda writes its prefix into programs, so equal installations differ |
| **the programs that a checker names, by content or by the packages of their environment** | chosen |

That misses an edited file in an environment, the system's shared libraries, and a program that only another program calls. A difference that makes the checker
reject the uncrashed files is an error anyway. `--environment` is exact for its directory. It is mounted at its own path, because a conda environment cannot be moved.

## A checker that rejects the uncrashed files
In a further execution such a failure can be a real race, so only the first execution gives the error. A further one then waits in a final join, which no error precedes.
Otherwise it would publish findings first.
