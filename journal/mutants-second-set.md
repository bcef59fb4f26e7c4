# The second set of mutants

## Problem
The first mutants follow the traps that the engine and the oracle were designed around, so they
cannot show what both overlook. `test/mutants/second.go` has 24 more, written by a model that had read
stripefs, the checkpoint library and the manual, but not the engines, the oracle or the first set.
Each had its expected layer before any run. All ran on the same 27 workloads: the 23 correct forms
of `bench/night` and the four in `test/mutants/workloads/second/`, with seed 0.

## First try: 16 of 24
All 16 were reported at the expected layer. They include a recovery that uses a goroutine, one that
reads whole chunks, a size that wraps at 2 GiB, and bugs that need one stripe count, one metadata
server, 512-byte sectors or racing ranks. The other 8 passed every workload:

| mutants | verdict | cause | change |
| --- | --- | --- | --- |
| `read-repeats-first-row`, `read-fast-path-ignores-alignment`, `read-passes-the-end`, `listing-has-one-page`, `path-lookup-drops-leading-dot` | blind spot | to keep choices from multiplying, the oracle read single sectors and entries. It never ran the client's code for long reads, the end of a file, listings or paths | `stripefs/oracle/read_path.go` |
| `restore-rejects-empty-rank` | blind spot | the oracle compared the data that `Restore` returned, but not its step | it compares both |
| `shared-file-synced-by-rank-0` | harmless in that schedule | every write reached its server before rank 0's sync did | none: `--seeds 12` finds it in 7 schedules |
| `write-ignores-racing-truncate` | harmless | the contract holds per byte, and a racing truncate explains zeros. 12 schedules pass | none: it is expected to pass |

`recovery-reads-chunks-for-zeros` was found in one workload only. In two others it exceeds the run
budget, and those states are unexplorable.

## Judging the read path
A long read of unsynced data has one result per subset of its sectors, and a listing one per subset
of its names. So the new tasks first require, with queries, that the object is durable and has one
chosen content. The real call then has a single result.

The first version chose the final state of a directory, and still missed `listing-has-one-page`:
the workload had moved five of its 19 names away by then. It now chooses the `fsync_dir` with the most
names. For files it chooses the final content of the four largest, up to 704 KiB each.

On 98 traces of night 77, `check` took 43.2, 40.4 and 42.1 core-seconds without these tasks, and
39.6, 44.0 and 43.3 with them, alternately on a loaded machine. All 100 traces kept their counts.

A read bug can still pass if it needs a state that is not durable, a later part of a file or a smaller file.
