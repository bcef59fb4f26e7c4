# `status` and `cancel` denied a batch without a current job

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** the jobs of a killed first submission could not be listed or cancelled.
- **Cause:** all commands shared the rule that keeps such a batch from passing.
- **Fix:** it applies only to the commands that report a verdict. The ledger changes its rule once all coordinators are upgraded.
- **Test:** case `cluster/cancel-misses-unlisted-jobs`.
