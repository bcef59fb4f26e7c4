# The time of `.ci/run`

## Problem
`.ci/run` took 28 minutes on 32 cores, and the aim is 12, which are 23,000 core-seconds. It had three stages in sequence, each as long
as its slowest member, and a failure hid the results of the later ones.

The figures below are `wait4` times of single stages, on a machine with a load average of 130 to 450. A profile of all stages at the
lowest priority did not finish: it got 4 to 10 cores. So the totals of the cases and of `test/mutants` are extrapolated from half of them.

| stage | core-seconds | what made it long |
| --- | --- | --- |
| cases | about 6,900 | 11.6 each; 4 exclusive ones ran before all others |
| `test/mutants` | about 2,500 | over 130 builds |
| `race`, with an empty cache | 2,130 | the coordinator, the tracer and `cmd/stripefs` take 330 to 530 each |
| `test/designs` | 1,810 | 166 builds, which were two thirds of it |
| `cmd/crashcut` | about 1,500 | 330 for the builds of earlier releases |
| `test-upgrade`, `test-staged`, `test-delays` | 1,230, 950, 360 | their faults run in sequence |
| `test/schedules` | 580 | 15 minutes of goroutine profiles, which run one at a time |
| `lint`, with empty caches | 410 | |

## Builds of edited targets
An edit of `stripefs` recompiles `oracle` and `workload`, which import it. `oracle` alone takes 8 core-seconds.

| one build | core-seconds | a check with that target |
| --- | --- | --- |
| before | 13.3 to 14.8 | |
| `GOMAXPROCS=1` | 11.9 | |
| `GOGC=400` | 11.5 | |
| `GOGC=off` | 9.8 to 10.5 | 5.7 |
| that, and the importers without inlining and DWARF (chosen) | 7.7 | 6.1 |
| without optimization too | 8.2 to 10.2 | 9.3 |

`-toolexec='env GOGC=off'` reaches only the compiler and the linker, so `.ci/run` sets it for all builds. The bugs of a design now share one
program, as the mutants did: `overlay.Combine` takes the design's edits as its base. 27 builds remain separate. Both changes together take
`test/designs` from 1,810 to 705 core-seconds.

## Goroutine profiles
A recording checks that no server has left a goroutine. If `runtime.NumGoroutine` has changed, as concurrent recordings make it do, it took a
profile for each server, before and after. A profile stops the process, and prints the stack of every paused parallel test.

| option | result |
| --- | --- |
| skip the profile while the runtime's count of created goroutines equals that of the recorder's coroutines | no gain, 8.2% of the CPU time against 8.9%; probably the timer that polls memory creates one during most recordings. Removed |
| share a profile among all servers that have not run since it began | kept: 15.5 to 8.7 core-seconds in three tests with `-parallel 12` |
| one process for each test of `test/schedules` | kept: the package takes 580 core-seconds, and its longest tests are serial, with 115 to 200 each |

## The schedule
The stages run concurrently, after one compilation for each set of flags, because concurrent `go` commands repeat each other's work.

- The stages with clusters have disjoint sets of cores and the highest priority. The other stages use what they leave idle.
- The six clusters of `test/fault` failed on 4 cores that they shared with two other stages: a job did not finish within 5 minutes. They have 12.
- At the lowest priority, two cases and one test of the tracer ran into their timeouts, and no test of an engine did. So the tracer and the cases
  have a higher priority than the engines.
- `GOMAXPROCS` is 4 in the stages that start many processes. This was not measured by itself.
- Not done: leaving out of the long run the packages that `-short` does not change. They take about 170 core-seconds.

### The first full run
It took 1,293 s and 25,900 core-seconds, so the aim is missed: even without an idle core, that work needs 13.5 minutes. Five tests ran for
10 to 21 minutes, at least two of them because of regressions of the product. The build cache was empty, and the host took up to 25% of the cores.

| stage | wall | core-seconds | | stage | wall | core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| parallel cases | 1,031 | 7,310 | | `test-staged` | 600 | 1,010 |
| `test-engines` | 1,176 | 5,090 | | `test-upgrade` | 686 | 1,080 |
| `test-others` | 1,273 | 4,090 | | `test-schedules` | 589 | 600 |
| `test-faults` | 1,084 | 1,860 | | `lint` | 508 | 480 |
| `race` | 809 | 1,860 | | the other stages | | 1,310 |
| `test` | 805 | 1,250 | | | | |

The machine was busy for 17 minutes, with a load average of 200. By the weights of the 100 runnable threads, one of a case got a third of a core,
and two tests missed limits of 1 s and 9 s. More threads than cores gain nothing, so `race` and `test-others` now follow the cases, of which 18 run
at once instead of 24. Four cases that took 280 s or more on a core of their own, under timeouts of 570 to 600 s, have a stage with the highest priority.
The longest chain is `test-faults`: it checks its night undisturbed, and then injects 27 faults in sequence, in 557 s on 4 cores by itself.

### The second full run
Two cases failed for lack of cores. `each-rank-group-repeats-the-failing-pairs` needs about 460 core-seconds, and its one slot got 73% of a core, so it missed 570 s of wall time. It now has four
slots, and a limit of 570 core-seconds. Beside all other stages it still took 585 of those, so its stage now waits for the cases and the engines. `mixed-workers-pass-a-broken-build` compiles two programs within its 150 s, and has moved to the stage with the highest priority.

## Datadriven cases
81 of the 605 cases only ran `crashcut check` and compared a verdict or an exit status. Each was run with a wrapper that logged the arguments,
the scripts, the timeout and the result of every call, and its file was generated from that log. A script that `sed` derived from another is stored as
its difference. Each result now has both the verdict and the status. This removes copies of the set-up, and saves no time: the cases already
shared one build.

## Where the product is the cost
A check of a script with one `mkdir` takes 0.6 core-seconds, of which 58% are the built-in scenarios of restarts. CI runs thousands of such checks.
In a sample of ten cases, most of them traced programs, 27% of the time went to processes that `crashcut` starts from its own executable.
