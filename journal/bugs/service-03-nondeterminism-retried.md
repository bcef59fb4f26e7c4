# Detected nondeterminism was retried into a pass

Found by the independent test of the service's fixes. With a recovery that fails once in 4,000 calls, 21 of 60 jobs passed after a failed audit.
Workers and `check` repeated every unit with an error, and so did the runner if the unit had reused a process.

All three now commit a failed audit or detected nondeterminism at once. `Result.HasRetryableError` recognizes them by their messages,
because released targets send no other mark. A process is reused only within one job, so its memory is no excuse.

Cost: a fault of the machine that shows only as a disagreement ends the job in `error`.

Tests: `TestNondeterminismIsCommittedByTheFirstAttempt`, `TestDisagreementThatDoesNotRecurEndsTheJob`, `TestFailedAuditOfAReusedProcessIsNotRetried`.
