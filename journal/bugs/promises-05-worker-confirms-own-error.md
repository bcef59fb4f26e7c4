# A worker confirmed its own error through its queue

An independent test of the promises found this bug. One of two workers had a file size limit. Under load, 1 to 5 of 20
correct jobs ended in `error`, although the second attempt belongs to the healthy worker.

`grantQueuedUnits` excluded only the jobs with failed workers. A withheld error sets only the unit's `errorWorkerName`,
so the same worker's queue got the unit, with `MayCommitError`. The function now calls `needsEligibilityTest`, as the
ordinary dispatch does.

A second attempt now waits for a free slot instead of entering a queue. No format changes.
`TestWorkerDoesNotConfirmItsOwnErrorThroughItsQueue` fails without the fix.
