# A footprint without a conflict between two changes hid a race

- **Found by:** the expected-failure test that the fix in builds-footprint-audit.md left.
- **Symptom:** `PASSED` for a build that declared overlapping writes, truncates or renames onto one name as commuting, if the script failed only after several preemptions.
- **Cause:** the audit repeated only reads, and such a script has none in `run`.
- **Fix:** whether two calls commute follows from their arguments. If two ranks change one entry, or the same bytes or size differently, between the same barriers, their requests
  must conflict: on some server, and on those of the first and the last such byte, because the conflict of two extensions does not order their data. Otherwise the search adds a conflict.
- **Failed attempt:** the added conflict of a read and an update. The search takes updates for commuting when it compares states, and merged 2 of 16 classes. Both sides now write.
- **Cost:** one comparison per pair of changes in the audited execution, which has at most 1,024 steps.
- **Test:** `TestFootprintWithoutAConflictOfWritesHidesNoRace`.
