# Concurrent submissions took the ledger to twice its limit

- **Found by:** the independent test of the cluster at aadcd304.
- **Symptom:** 20 developers each submitted 40 jobs with reused results at once. The ledger had up to 8.4 of 4 MiB, and an earlier job ended `incomplete`.
- **Cause:** admission compared with the last measurement, which has no submission that is admitted but not yet applied. That measurement also cleared their growth.
- **Fix:** the leader keeps each submission's estimate, in total and by developer, until its request ends. Admission counts these, and each then becomes growth.
  No entry has another effect.
- **Cost:** near a limit, a submission can be refused because concurrent ones count with their upper bounds, and briefly twice.
- **Test:** `TestUnappliedSubmissionsCountTowardTheLimits`.
