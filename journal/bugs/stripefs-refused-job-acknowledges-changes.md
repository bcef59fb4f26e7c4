# The refused calls of a job that outlives a restore block later jobs

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** while that job repeats its call after `ESHUTDOWN`, a new job starts. It and all later jobs time out, also after a clean restart, and no server prints anything. It is a race.
- **Cause:** `handleMessage` calls `acknowledgeChanges` before it checks the start token. The restored history repeats the stamps of the abandoned one, so the old stamp drops rows
  that the backup never got. `applyBatch` then finds a gap in each update, and `saveTables` preserves it.
- **Test:** `TestRefusedClientBlocksNoLaterClient` is expected to fail.
