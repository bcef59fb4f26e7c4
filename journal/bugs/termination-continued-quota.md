# `continue` lets a unit outlast the timeout of a worker (open)

- **Found by:** the independent test of the core at 7e523be5, as a lead.
- **Symptom:** a continued job whose work cannot be divided can reach the unit timeout three times, and end `incomplete`.
- **Cause:** the quota of an exploration grows with the run budget, which `continue` multiplies by 64. A worker's `--unit-timeout` stays at 3 minutes.
- **Rejected without a trial:** a timeout that grows with the job's budget lets any submitter lift the operator's limit. A constant quota leaves no way to finish a function of over two minutes.
- **Test:** `TestWorkOfAContinuedUnitFitsTheUnitTimeout`, which is expected to fail.
