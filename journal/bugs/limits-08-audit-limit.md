# The audit discarded limits

Found by the independent test of the cluster at 0f8e7ff. A client read that never returns passed, although the audit had run it.

- Cause: a replay with a limit and no failure counted as agreeing with a pass.
- Fix: its state is unexplorable. A separate audit unit, which only a job with findings has, cannot change the counts, and ends
  the job with `audit failed`. A suite treats the limit as a cause.
- Cost: Not measurable.
- Test: `TestLimitOfAnAuditedReplayIsUnexplorable`.
