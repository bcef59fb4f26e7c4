# `nodes drain` and `cluster revoke` gave wrong refusals

- **Found by:** the independent test of backups and administration at 76ef93c.
- **Symptom:** a new leader denied a live worker, and a follower refused the revocation of its own credential.
- **Cause:** the first asked only its new scheduler, and the second tested its credential before its role.
- **Fix:** the ledger's workers count as live, and a follower redirects first.
- **Test:** cases `operations/drain-denies-a-live-worker-after-a-failover` and `follower-refuses-its-own-revocation`.
