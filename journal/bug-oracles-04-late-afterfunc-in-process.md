# `StartInProcess` missed a late `time.AfterFunc`

Left open by bug-core-06-late-afterfunc.md.

- **Showed:** a server that first starts such a timer in its 1,000th request was recorded without that work. The limit of 256 requests held
  for the whole process, so it also exempted most further executions and workloads of a suite.
- **Cause and fix:** the limit is deleted.
- **Cost:** the workloads in `test/mutants/workloads/races` take 9.9 core-seconds against 8.0. In 40 s on two cores, the quick suite judges 1,005 workloads
  against 1,476 (one concurrent run each). It took twice as long until the search skipped a heap profile without new records.
- **Test:** `TestLateRequestInProcessIsSearchedForAfterFunc` in `sdk/record`.
