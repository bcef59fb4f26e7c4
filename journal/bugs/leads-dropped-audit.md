# A failed audit did not end a suite, or a job that tested a fix

Found by the independent checks of the promises after 0f8e7ff. A suite went on, and its findings then replaced the error. A fix
trial with a failed audit only counted as rejected, so its job could be complete and accepted.

- Cause: both places treated each error of a nested job as one of its script.
- Fix: a failed audit or detected nondeterminism ends the outer job. Its findings so far remain.
- Limit: a nested job keeps only its least error, so a trial that also has another error can still lose the audit's.
- Cost: such a suite no longer reports the causes that later workloads would name.
- Test: `TestFailedAuditEndsASuite`, `TestFailedAuditOfAFixTrialEndsItsJob`.
