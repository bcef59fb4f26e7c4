# `StartInProcess` missed a late `time.AfterFunc`

Left open by bug-core-06-late-afterfunc.md.

- **Showed:** a server that first starts such a timer in its 1,000th request was recorded without that work. The limit of 256 requests held
  for the whole process, so it also exempted most further executions and workloads of a suite.
- **Cause and fix:** the limit is deleted.
- **On the way:** with the profile, the probe of periodic tasks made a job of the design `collector` take 2.8 core-seconds against 0.6, and the
  quick suite did not reach its bugs in 12 minutes. The probe therefore runs without it.
- **Open:** a first `time.AfterFunc` in a run that only the probe has (`TestAfterFuncOfALateTickIsRefused`).
- **Cost:** the workloads in `test/mutants/workloads/races` take 9.9 core-seconds against 8.0. In 40 s on two cores, the quick suite judges 1,005 workloads
  against 1,476 (one concurrent run each). It took twice as long until the search skipped a heap profile without new records.
- **Test:** `TestLateRequestInProcessIsSearchedForAfterFunc` in `sdk/record`.
