# A backup for which only metadata0 was stopped keeps the start token valid

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** a job writes to a file on metadata1 after that backup. After the restore its `fsync` succeeds, and the write is lost.
- **Cause:** `start_token.go` assumes that the server whose token a client holds has started since the backup. metadata1 has not, its token is in the saved tables of metadata0,
  and `adoptStartToken` replaces the new token of metadata0 by it.
- **Test:** `TestClientIsRefusedAfterRestoreOfBackupWithRunningMetadataServer` is expected to fail.
