# A restore hid a loss once the coordinators had started again

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** two of three coordinators lost their ledgers and restarted. `cluster restore` exited with 0, without 5 of 6 acknowledged jobs.
- **Cause:** the majority was tested only if a ledger was unreadable, and a restarted coordinator has a readable, empty one.
- **Fix:** a ledger that has not caught up since its loss counts as lost.
- **Cost:** none.
- **Test:** `TestUnrefilledLedgersCountAsLost`.
