# The size of the source

## Problem

At `f3f1928` the Go files without tests had 169,257 lines, against 150,594 at `71c2008`. The goal was to return to that size by deleting
mechanisms, with no loss of a feature, a stored format or speed. It was missed: about 1,450 lines could go.

## Where no lines were

| search | result |
|---|---|
| declarations that no program uses, and fields that it never reads or never sets | under 100 lines. The rest is public API, or called through an interface |
| blocks that never run, by a counter in each | one coordinated night and the examples leave 7,800 lines of the engines, in blocks of over 3. Those that were read are faults, suites, checkers, continuations, lazy forms of documented operations, and errors |
| similar functions, by sequences of 6 tokens | one program in five cases (460 lines), and otherwise only command declarations and short functions |
| benchmarks that no figure of the manual uses | 880 lines |

The wrong guess was that the replaced designs had left code behind.

## Fast paths

The second guess was that later solvers had made earlier fast paths useless. Each was disabled alone, and the blocks that a job executes
were counted. That count is deterministic, but omits the runtime. The jobs had one execution and no tests of fixes. Each row has the largest
factor that was found, in single runs.

| disabled | job | factor without it |
|---|---|---|
| `selectSeparatorPivot` | the total of 500 truncate cycles, in processor time | 42 |
| `selectHub` | the same | 9 |
| `getOverlongClaim`; `splitOffLastField` | `text_log` without a sync | 6.1; 5.9 |
| `mergeCounters`; `mergeNumbers` | a majority of pages | 5.7; 4.2 |
| `learnOrder` | `bench/counting/record_count.star` | 5.4 |
| `tryDeferring`; `IntersectInTime` | `redo_replay` | over 4.8; 2.2 |
| `unswitchLoop`; `compareExits`; `callClosure`'s memo; `dropExcludedCases` | `log_truncation` | 3.4; 1.2; 1.2; 1.15 |
| the memo of `testEqualSources` | a comparison of 20 MB | 2.5 |
| `narrowContext` | a status file that is replaced without a sync | 2.4 |
| `passesIndex` | 1,000 MiB | over 2.3 |
| `splitOverlongLine` | an unsynced CSV file | about 2 |
| `ReduceUnion` | `write_ahead_log`, 80 steps | 1.7 |
| the cache of `appendAlternatives` | a shared header under `causal` | 1.6 |
| `tryBisection` | a status file that is rewritten | 1.4 |
| `expandSharedNodes`; `readVersion`; `encodeExits` with `omitPassedTests`; `mapCases` | various | 1.24; 1.13; 1.13; 1.09 |
| `extendDecisionList` | 5009-014, for which it was written | 0.77, so it is deleted |

Ten of these showed no gain on the three jobs of a sample that ran them most often, and gained only on larger forms or on the workload for which
they were written. So a night cannot show that a fast path is useless.

**Inclusion and exclusion on cubes** (`dense_cube.go`) gained nothing on 28 broken jobs of 10 and 24 ranks, and made a scrub of 24 ranks 3.5 times slower.
Its deletion was reverted, because a scrub of 14 ranks with 4 writes each then lost its exact count. `absorbSiblings` gained nothing on any job either. It
stays, because its test has a formula that needs it. `parseIntegers`, `minimizeGuards` and `divideLoop` were not run on their own workloads.

## What could go only with a feature

| feature | lines, at least |
|---|---|
| the contract graph, schedules and restarts (`internal/contract`) | 11,700 |
| tracing unmodified programs | 5,600 |
| the classes of external checkers | 4,300 |
| lazy checksums | 3,400 |
| the explicit engine and the shared table | 2,700 |
| faults | 1,800 |
| tested fixes | 1,400 |
| suites | 1,300 |
| uploads of differences | 1,200 |
| the causal contract | 1,000 |
