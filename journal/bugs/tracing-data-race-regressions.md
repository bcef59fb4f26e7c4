# The holds of data races starved a long timeout, refused a reader, and skipped an open

- **Found by:** the independent test of the tracer at 145b4bf2. The first two are regressions of 6a5e912a.

| symptom | cause | fix | test |
|---|---|---|---|
| an ignored `join(timeout=32)` passed after 40 racing lookups | data races used up `--reruns` before the long timeouts | they follow the long timeouts, so each older stage has the reruns and the time that it had before | `tracing/data-race-holds-starve-the-long-timeout` |
| a child that is not dumpable was refused for a read | the path of each read was resolved like that of a change | a read whose operand cannot be inspected is no step | `tracing/reader-that-is-not-dumpable-is-refused` |
| a rename without a wait for `open(O_CREAT)` of an existing file passed | that step has no effect and no `ReadName` | it is a candidate like any lookup | `TestMissingWaitForAReadOrAnEarlierWriteIsFound` |
| "N of N calls held" omitted a read that no rerun had reached | it was dropped like a start | a read of a path that the rerun never uses stays untested, and the coverage counts it. A surplus poll is still dropped: counting it gave correct polls a varying coverage line | `TestUnreachedReadCountsAsUntested` |

- **Limit:** long timers can now use the time and the reruns of the data races. The coverage counts those as not held.

## Cost

The independent test of the tracer measured these at dda5e7df and at 145b4bf2, on four shared cores. They remain.

| program | before | after | cause |
|---|---|---|---|
| 3 MPI ranks, disjoint writes, 20 barriers | 9 to 11 s | 83 to 98 s | 202 holds instead of 12. Disjoint ranges do not commute, because a journal keeps the order of writes |
| `while read` in a subshell, 20,000 lines | 0.1 s | 12 to 17 s | a stop for each byte. A seccomp filter cannot tell which file a descriptor names |
| 100,000 `pread` calls of a thread | 0.2 s | 5.2 s | the same |
| `check` of 4 threads with `--stripefs` | 7 s | 28 s | placements for each rerun |
