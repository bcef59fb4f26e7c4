# The time of `make test`

## Problem
`make test` must pass on 2 cores, and took 16 minutes there. All runs below are `taskset -c 30,31 make test` with an empty
build cache, on a 32-core machine whose other work (load average 20 to 80) also used those two cores.

| commit | wall | core-seconds | `mutants` | `test/fault` | result |
| --- | --- | --- | --- | --- | --- |
| `496d56e` | 17:38 | 1,736 | 666 s | 508 s | passes |
| `a2b76ae` | 12:04 | 1,300 | 205 s | 388 s | two failures, both fixed since |
| `c7fbd71` | 14:49 | 1,571 | 273 s | 496 s | passes |

The last two have two more clusters in `test/fault`, and faster engines. They differ from each other mostly by the
machine's load. A third of the processor time is the kernel's.

## Mutants
A mutant's build took 3 core-seconds and its check 1.2. A third of the build recompiled `oracle`, which imports the
edited package, and a third was the link and the `go` command itself.

| option | result |
| --- | --- |
| `GOGC=off` or `GOMAXPROCS=1` for the compiler | no gain: 2.8 to 3.1 core-seconds |
| select a mutant with `-ldflags=-X` | not built; it still needs a link per mutant |
| one executable, with each edited body as a closure behind a selector | chosen: a mutant is a copy with four other bytes |

A closure keeps the function's name in call sites. Five mutants add a field or an import, and still get their own build.
Recordings cannot be shared, because each mutant writes another trace.

## Fault tests
Their load takes all the processor time that it gets, and a fault ends only when a new job has finished behind that load.
Less load or fewer faults would check less, so nothing was cut. The small scenarios now run at the same time, so that
their timeouts overlap; that gain was not measured by itself.

## On 32 cores
`make test` took about 6 minutes. `test/fault` took 323 to 415 s of them, and `go test` started it among the last packages.

| change | result |
| --- | --- |
| start the longest packages first | not measured by itself |
| only `make test-all`, which CI runs, has `TestPromisesHoldUnderFaults` | its faults run in turn, for over 3 minutes; the other scenarios took 134 s |
| a 64 MiB ballast in the 18 test binaries that run engines themselves | 412 to 240 core-seconds with `-short`, at a load average of 30 to 85 |
| `GOGC=1600` instead | a similar gain, but rejected: the coordinators and workers under test would inherit it |
| more parallel tests; programs without debug information; no second `go vet` | not measured by themselves |

The tests of `sdk/check` and `lifecycle` that change a package's limits stay sequential. `test/mutants`, `cmd/crashcut` and
`test/designs` take 500 to 650 core-seconds each, with their child processes.

## Long tests
The tests grew to about 140 core-minutes, of which `test/mutants`, `cmd/crashcut` and `test/designs` took 104. `make test` now passes
`-short`. Each test was then timed alone, as the processor time of its process tree, because its elapsed time mostly measures its wait for a core.

| option | result |
| --- | --- |
| `-short` alone | not enough: most tests of `test/mutants` and `cmd/crashcut` ignored it, and the other packages still took about 18 core-minutes |
| a list of test names in the Makefile | not built: a renamed test would silently leave the list |
| `testing.Short` in each long test | not built: `make race` passes `-short`, and would lose those tests |
| `testutil.SkipLongTest`, which skips nothing under the race detector | chosen |

| `make test` in a fresh clone, without root, at a load average of 45 to 100 | wall | core-seconds |
| --- | --- | --- |
| 8 cores, empty build cache | 4:51 | 1,276 |
| 8 cores, second run | 2:53 | 803 |
| 2 cores, empty build cache, an earlier commit | 16:10 | 1,128 |

No fault scenario has changed. `-short` selects two of them: five coordinators, and a coordinator that reads without a quorum.

## What the slow runs found
On two cores, the explicit engine reported a false finding for two mutants with hidden state. It confirmed a witness in
the process that held that state, and rejected the target only by chance. A witness now replays in a new process.
