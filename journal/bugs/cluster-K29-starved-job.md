# A job starves behind its own session

Found by the fault test.

- **Showed:** a small job waited 9 minutes. With 15 hanging developers on 5 slots, a job took 27 s.
- **Cause:** jobs are ordered by round and cost alone. Each developer ahead in the queue has a turn of at least 2 s.
- **Fix:** a job without a grant for a minute gets the expedited slots. The second part stays open.
- **Rejected:** shorter turns, which would stop ordinary units and still not bound the wait for any number of developers.
- **Cost:** a scan of the session's ready jobs per expedited grant.
- **Test:** `TestJobIsNotStarvedByItsOwnSession`; `TestShareArrivesInTimeBesideMoreHangingDevelopersThanSlots` is expected to fail.
