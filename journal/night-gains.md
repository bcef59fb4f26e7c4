# Local gains of a night of scripts

## Where the time went on 504 workers, at 387dcfa2

63 machines of 8 cores ran eight one-slot workers each, beside three coordinators and a client machine with 40 `submit` commands. Each row is one run.
Traffic passed through user-space tunnels, and machines can differ by a factor of 2. *Work* is the workers' core-seconds divided by 504, and so the limit for that build.

| load | last report | work | jobs ended: half, 90%, 99% | workers ended: half, 90%, last |
|---|---|---|---|---|
| night 770101 | 31.9 s | 5.2 s | 4.9, 7.9, 17.2 s | 6.5, 19.0, 32.0 s |
| night 770102 | 20.9 s | 4.2 s | 4.4, 7.0, 11.1 s | 5.6, 13.3, 20.9 s |
| night 770103 | 15.9 s | 3.9 s | 4.7, 6.9, 11.1 s | 5.6, 9.1, 15.9 s |
| ten nights | 59.3 s | 34.4 s | 25.5, 40.8, 44.4 s | 42.8, 48.3, 59.1 s |

| phase of night 770102 | units | slot-seconds | half of the workers | 90% | last | longest unit |
|---|---|---|---|---|---|---|
| `root` | 300 | 267 | 2.0 s | 3.0 s | 6.1 s | 4.9 s |
| `selection` | 965 | 718 | 4.3 s | 13.5 s | 18.0 s | 4.7 s |
| `execution` | 696 | 584 | 3.7 s | 5.4 s | 16.3 s | 4.7 s |
| `execution/ranks` | 306 | 105 | 4.7 s | 5.5 s | 6.8 s | 1.9 s |
| `execution/replays` | 111 | 117 | 4.6 s | 7.2 s | 15.7 s | 7.0 s |
| `execution/verify` | 39 | 71 | 4.4 s | 8.1 s | 12.1 s | 6.0 s |
| `fix-trial/execution` | 51 | 71 | 4.9 s | 8.3 s | 20.9 s | 3.3 s |

Until 90% of the workers had ended, the cores of the three nights were in user mode for 17 to 28% of the time, in the kernel for 9 to 12%, on disk for 0.1%, and idle
for 50 to 68%, for lack of a unit. The last jobs were last because of their own chains: in 770101 one unit of 26 s, and in the others about 200 units of an election in successive rounds.
The median job got its first unit after 1.3 to 1.7 s.

## Changes

The first four gains are those of a prototype on 150 jobs, in single runs with a noise of about 2%. The last two are single profiles on a loaded machine.

| change | its own gain | cost |
|---|---|---|
| `restart-calls` runs only after a plain restart with a new pair of consecutive calls | 7.3% | 1 or 2 fewer explored restarts in 16 of 600 reports |
| the fast coder takes messages with a nil field of an unsupported type | part of 1.7% | none |
| the test of a fix skips the built-in scenarios, unless a finding needs one | 1.3% | a fix can no longer reveal a bug of the build that only a scenario shows |
| a round of the search for masked failures has a work limit | none; its longest unit falls from 17.0 to 3.5 s | it can end a search that finished before. The coverage then names the finding, and `--run-budget` raises the limit |
| the search for the damaged files of a crash tries the next file alone before it bisects, and the check ends at its first failure | job 770101-022: from 45 to 17 core-seconds, and a path of 4.9 instead of 13.5 s | none |
| the elimination order of the tally adds only the edges outside a known clique | job 770101-013: from 30% to 3% of its samples, with equal counts | none |

The first four together, with the declared timeouts, in `bench/counting -reuse` on a quiet machine of 32 cores; one run of each night:

| night | core-seconds at 387dcfa2 | after | median critical path | after | longest | after |
|---|---|---|---|---|---|---|
| 770101 | 1,975 | 1,631 | 1.85 s | 1.18 s | 33.6 s | 30.3 s |
| 770102 | 1,537 | 1,336 | 1.80 s | 1.30 s | 15.8 s | 14.4 s |
| 770103 | 1,410 | 1,292 | 1.79 s | 1.32 s | 13.6 s | 13.3 s |

## What failed

- The first key of a pair of calls had only their lines, alignments and the servers' lines. An independent test wrote a build that refuses long names in production, and a
  `restart` that renames one after a few crashes: 387dcfa2 found it, and the shortcut did not. The key now has the paths without their numbers, and the highest bit of the offset
  and the length. The gain of 7.3% precedes that. A bug that depends only on a number in a path, or on an exact size, can still be skipped.
- The unit of 26 s was an `execution/join`, and looked like the cost of explaining. It was the comparison of files for `may be damaged by restart`: 64 damaged files took
  seven checks each, and every check described all of its mismatches.
- Two guesses about the elimination order gained nothing: that most eliminations add no edge at all, and that the scan for the least score was the cost. The samples by
  line showed banded cliques, each of which differs from an earlier one by a few chains.
- The tally of 770101-013 still takes five rounds and about 9 s, and ends with lower bounds.
