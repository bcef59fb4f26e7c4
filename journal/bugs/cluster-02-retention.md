# One wall clock deletes finished jobs

Found by the independent test of the cluster and of the operations at 0f8e7ff.

- **Showed:** a leader whose clock was 15 days off deleted all final jobs. At 90% of `--maximum-retained-jobs`, retention fell to 24 h.
- **Cause:** the leader alone stamped the finishing time and computed the limit. The 24 h rule was deliberate and undocumented.
- **Fix:** the leader commits the monotonic time since a log index that it saw, at most 2 minutes at once. It is added to each final job
  that has not changed since. A command that overlaps an earlier one is ignored. Cause histories use the same time. The 24 h rule is deleted.
- **Rejected:** also requiring the wall clock, since a finishing time that is years ahead would keep a job for years.
- **Cost:** ledger version 4, and one log entry per minute. Downtime does not count. Jobs of earlier releases start at age 0.
- **Test:** `TestOnlyCountedTimeExpiresJobs`.
