# A restore counted a backup as an intact coordinator

- **Found by:** the independent test of the cluster at 1c6f4ab2.
- **Symptom:** from a backup, one outdated coordinator and two without a ledger, `cluster restore` exited with 0 and omitted an acknowledged job.
- **Cause:** the majority was counted by slots. A backup has slot 0, and a replaced coordinator's directory has the slot of its successor.
- **Fix:** a ledger counts only if its owner is the latest occupant of its slot that any source knows. So a backup with the latest ledger no longer hides a majority either.
- **Cost:** none.
- **Test:** `TestOnlyCurrentMembersCountTowardAMajority`, and case `operations/restore-counts-a-backup-as-a-coordinator`.
