# A wait with a retry limit never expires

Found by the independent test of the core at d993e7a.

- **Showed:** a rank that polled 60 times and then committed regardless passed.
- **Cause:** a few idle exchanges end the hold of the awaited rank.
- **Fix:** each such plan is repeated with the hold kept during one wait, for up to 10,000 exchanges. A line that uses them all is not tried again.
  The execution gets no races of its own, because each of its polls would be one. It is dropped if a rank ends with an error: a program that aborts at its timeout is correct.
- **Cost:** one long recording per line that waits without a limit; also see core-consumer-of-unsynced-name.md.
- **Test:** `TestBugsThatNeedARaceVariantAreFound/retry_limit` in `cmd/crashcut`.
- **Failed first:** each plan had its own 10,000 requests. The independent test of this fix then got `UNKNOWN` for a correct lock with 3,000 retries.
  The plans of one line now share them, so the later ones of a long wait are not recorded (`schedules/lock-with-retry-limit`).
