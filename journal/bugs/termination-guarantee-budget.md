# The test of guarantees had a budget per query, and none for their sum

- **Found by:** the independent review and the independent test of the cluster at 76ef93c.
- **Symptom:** `record` of 500 unsynced writes and truncates did not end, and on a cluster its unit reached the timeout.
- **Cause:** each unaligned truncate adds registers, each with a query per value. The test ran even if no oracle read the contract graph, and was charged to no budget.
- **Fix:** one test has one budget, past which the guarantees for sectors are withdrawn. That only adds crashes to the graph. A script without client phases skips the test.
  The test of a further class is charged to the search, beyond 16 times the work of its recording.
- **Failed attempts:** a total for the solver alone leaves the observation and the formulas unbounded.
- **Cost:** one more contract graph per job. A script with a check and hundreds of unaligned truncates spends the budget of 12 s, and can be `UNKNOWN` if it relies on `OrdersSector`.
- **Test:** `TestCostlyVerificationWithdrawsOnlyTheGuaranteesOfSectors`, and the cases `review/record-of-truncate-cycle-does-not-end` and `cluster/truncates-exceed-the-unit-timeout`.
