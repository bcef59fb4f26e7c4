# `continue` lets a unit outlast the timeout of a worker (open)

- **Found by:** the independent test of the core at 7e523be5, as a lead.
- **Symptom:** a continued job whose work cannot be divided can reach the unit timeout three times, and end `incomplete`.
- **Cause:** the quota of an exploration grows with the run budget, which `continue` multiplies by 64. A worker's `--unit-timeout` stays at 3 minutes.
- **Rejected without a trial:** a timeout that grows with the job's budget lets any submitter lift the operator's limit. A constant quota leaves no way to finish a function of over two minutes.
- **Also rejected by reading:** a growing default timeout. On one slot the turn of the oldest unit doubles up to its timeout, so one job would stop the cluster for hours.
  Dividing the paths of a phase with shared queries near the default quota would pass the test, whose runs are costly. In `causal`, the only such phase, the queries are costly
  instead, and each part would repeat them. A fix needs the cached queries of an exploration as a blob, so that the next unit can continue it.
- **Test:** `TestWorkOfAContinuedUnitFitsTheUnitTimeout`, which is expected to fail.
