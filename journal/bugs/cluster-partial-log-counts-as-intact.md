# A partly refilled ledger counted as intact

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** after the loss of the leader's disk during the refill of another, the cluster served requests without thousands of acknowledged jobs.
- **Cause:** `countIntactDisks` took an emptied disk with any log entry for intact, and the recovery position then fell to its prefix.
- **Fix:** an emptied disk counts only once it has caught up, which it saves before it sends another message.
- **Test:** case `cluster/partial-log-counts-as-intact`, `TestPartlyRefilledDiskIsNotIntact`.
