# The library declared its own `keep`

Found by the independent test of the cluster at 0f8e7ff. A `Save` that lowered `keep` before its declaration passed.

- Cause: the trace had only the library's value.
- Fix: `io.checkpoint` writes its argument into that record. A call of its own would have changed the cuts of every trace.
  A Go program calls `Save` directly, so its trace still has the library's value.
- Cost: Not measurable.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`.
