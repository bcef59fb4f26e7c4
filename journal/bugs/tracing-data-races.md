# A missing wait for a read, or between two writes, passed

- **Found by:** the independent test of clients at dda5e7df (`mpi-write-is-not-held-for-another-write`, `missing-wait-for-a-read-passes`).
- **Symptom:** `BOUNDED`, with all calls held, for two ranks that write the same bytes without a barrier, and for a file that is overwritten before the join of its reader.
- **Cause:** two writes counted as commuting, and a read was no step.
- **Fix:** no write commutes with another task's read or write. Comparing ranges would not suffice, because a journal keeps the order of appends to
  different files. While a second task exists, each read, lookup and listing of a traced path is a step without an effect, like a start. It is held if
  another task later changes that path, an ancestor's name or the listed directory. These holds get the reruns that the others leave.
- **Limit:** a read through a mapping or through another hard link is not held. Of a task's equal calls on a path before a change, the first and the last are.
- **Cost:** the tracer stops at each `read` and `stat`, for about 30 µs. A script that polls with `stat` and never sleeps took 9.6 s to trace instead of 2.5 s, and the 46
  programs of tested orderings 171 s instead of 154 s. A program with parallel writers uses more of its `--reruns`.
- **Test:** `data_races_test.go` in `internal/input/tracer`, and the case `tracing/mpi-write-is-not-held-for-another-write`.
