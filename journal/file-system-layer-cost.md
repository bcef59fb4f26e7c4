# The cost of the file system's layer

## Problem

The oracle and the built-in scenarios were 21% of a sample of 50 jobs of the coordinated night 7101, with units of up to 7.5 s. The quick
suite took 1,640 core-seconds, and should take 600.

## Changes

All runs were on a loaded machine, where sequential runs differ by 20%. So a row gives shares of one profile, or two simultaneous runs. Reports were
compared, and equal, for the blocks with the shards, and for each of the last three rows.

| change | measured on | before | after |
|---|---|---|---|
| the jobs of a build share a pass of `first-start` | share of the night's sample | 3.3% | one run per build and disks |
| a long read is compared with the trace's bytes, without a copy | a copy's share of that sample | 1.3% | none |
| a second trace is read in stripe units, if it rewrites few sectors | `scenarios` of a 256 MiB job: first and further executions | 6.3 s, 2.0 s | 3.9 s, 0.5 s |
| the representatives of a large execution are divided among units | longest unit of those | 3.9 s | 1.35 s; 5.8 s in all |
| a server's stack is walked only beside a new goroutine | share of `runtime.Callers` in the suite's faults | 16% | 3.5% |
| a coroutine grows its stack at its start; one traced recovery per image | core-seconds of a twelfth of the suite | 179 | 165 |
| the message coder takes envelopes, and zero structs as constants | share of the general CBOR coder in the faults; of all coding | 18%; 16.4% | not measured again; 14.0% |
| a long read of an earlier version is one decision | core-seconds of 4 ranks that rewrite a file in place 8 times | 51 | 19 |

`first-start` took its order of servers from the seed. It now has one order and its reverse, so that a key repeats.

## What failed

- The last row gained nothing while only the path's literals could imply the version. A file's length is a disjunction over its versions, so the test needs the solver.
- The quick suite misses its goal. It took 1,634 core-seconds before the last three rows (one run, with cgo), with 37,899 fault executions where it had 22,876.
  Its profile is flat: about 45% records, and no function has more than 5%.
- Prefixes of fault executions are not shared; see [fault-search.md](fault-search.md).
- Sharing the restarts on each image between units was not built. Their key needs the scenario's choices from the history, and the models and placements differ between
  units. Sharing by image alone would make a verdict depend on the table.
- Two scenarios are too cheap to share: `wrong-disk` is 0.3% of the sample, and `kill-first-start` less.
