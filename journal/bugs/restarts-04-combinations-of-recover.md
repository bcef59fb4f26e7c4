# `Recover` passed beyond 512 combinations of its own reads

This is the remainder of review-recover-outside-phases.md. A `Recover` that refused one combination of 20 files passed with a line in `coverage`.

- Cause: the end of the search was no limit.
- Fix: it is one, for the whole execution. `--run-budget` raises it, at 64 runs per combination.
- Cost: a correct `Recover` that scans all chunks outside its phases is `UNKNOWN` on large workloads. From its calls alone it cannot be told
  from a faulty one, and a false pass is worse. The scan can move into a phase with a task per server. `stripefs.Recover` has no such reads.
  `TestRecoverThatListsAllChunksPasses` therefore requires a pass only within the limit, and expects to fail on its former workload.
- Test: `TestRecoverThatDependsOnSeveralOfManyReadsDoesNotPass`.
