# A restored cluster never started on a slow link

- **Found by:** the independent test of backups and administration at 76ef93c.
- **Symptom:** each copy of the ledger was aborted after a minute, and began again.
- **Cause:** the response used the multiplexed connection, whose deadline only a further request extends.
- **Fix:** that call uses HTTP/2, which detects a dead peer with pings.
- **Test:** case `operations/restored-cluster-never-starts-on-a-slow-link`.
