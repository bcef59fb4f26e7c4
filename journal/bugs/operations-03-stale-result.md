# A result from before a restore commits for another unit

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** a broken program passed.
- **Cause:** a checker's job is divided by measured times, so after a restore a path named another unit. Only the path was compared.
- **Fix:** each grant has a hash of its trace and unit, which the leader compares before it proposes the result.
- **Rejected:** comparing inside the ledger: a later release that encodes a unit differently would reject old log entries on replay.
- **Cost:** two hashes per unit on the leader. An obsolete result takes a quorum read instead of a log entry.
- **Test:** `TestResultOfAnotherUnitIsDiscarded`.
