# A stored trace passed on the search of another build

- **Found by:** the independent test of changed builds, and that of operations, at 76ef93c.
- **Symptom:** `check TRACE --target NEW` was `PASSED`, although the script failed on that build in another placement.
- **Cause:** `lacksScheduleSearch` trusted the coverage in the trace whichever build had written it, and ignored traces of one rank.
- **Fix:** a trace whose target differs from that of the job has the bound of the tested schedules. A job refuses the target of an earlier engine, so
  this covers every trace that an earlier release has searched.
- **Cost:** such a trace exits with 3 under `--require-complete`.
- **Test:** `TestSearchOfAnotherBuildIsABound`; cases `builds/trace-keeps-the-search-of-another-build` and
  `operations/earlier-single-rank-trace-passes`.

## Traced programs

- **Found by:** the independent test of stored data at ea67109b. A pool without a wait was `PASSED` if 76ef93c had traced it.
- **Cause:** such a trace has no target to compare.
- **Fix:** `trace` and `import` store the engine version, as the hidden coverage entry `tracer_engine`. A trace with a checker and without this engine's entry is at best `BOUNDED`.
- **Test:** case `tracing/trace-of-an-earlier-tracer-is-bounded`.
