# The refused calls of a job that outlived a restore blocked later jobs

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** while that job repeated its call after `ESHUTDOWN`, a new job started. It and all later jobs timed out, also after a clean restart. It was a race.
- **Cause:** the restored history repeats the stamps of the abandoned one, so the job's old acknowledgement dropped rows that the backup never got. `applyBatch` then found
  a gap in each update, and `saveTables` preserved it.
- **Fix:** an acknowledgement names the start token of the reply that had the rows, and only that start accepts it. A client adopts the token of a reply before it sends the
  reply's rows to the backup, so a restored server refuses those too.
- **Rejected:** a check of the client's tokens before the acknowledgement, because a client that has only activated the servers still has valid ones.
- **Cost:** after a restart, some rows reach the backup twice.
- **Test:** `TestRefusedClientBlocksNoLaterClient`, `TestRestoreDuringFirstCallAfterBackupBlocksNoLaterClient`.
