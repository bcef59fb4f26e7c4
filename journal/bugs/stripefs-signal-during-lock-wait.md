# `stripefs run` ignores SIGTERM while it waits for a lock

A lead of the independent tests before 96954ca, reproduced at that commit.

- **Showed:** a cancelled job kept retrying a locked name, which can take ten minutes.
- **Cause:** only collective calls observed the cancellation.
- **Fix:** the backoff observes it too. Closing the connections instead would leave the locks of a rank that is inside a call.
- **Cost:** none.
- **Test:** `TestCancellationEndsTheWaitForALock` in `cmd/stripefs`.
