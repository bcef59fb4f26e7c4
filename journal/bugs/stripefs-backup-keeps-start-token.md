# A backup for which only metadata0 was stopped kept the start token valid

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** a job wrote to a file on metadata1 after that backup. After the restore its `fsync` succeeded, and the write was lost.
- **Cause:** a client held only the token of the last server that had answered. metadata1 had not started since the backup, so its token was in the saved tables of metadata0.
- **Fix:** a backup either needs `recover`, which discards all tokens, or precedes a start of one metadata server. That server's token reaches the other one before its activation.
  A change is stored on both, and now only on active ones, and each reply has the latest tokens of both that its server knows. So the client of a change after the backup,
  and each client that observes it, has a token that the backup lacks.
- **Failed attempts:** none.
- **Cost:** a change waits for the end of the other metadata server's activation, instead of only for its restore.
- **Test:** `TestClientIsRefusedAfterRestoreOfBackupWithRunningMetadataServer`, `TestClientsWithHandlesAreRefusedAfterRestore`.
