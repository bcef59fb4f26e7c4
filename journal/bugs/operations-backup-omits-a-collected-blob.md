# After a short outage, a backup omitted a collected blob

- **Found by:** the independent test of backups and administration at 76ef93c.
- **Symptom:** the backup exited with 3, and one restored job could not continue.
- **Cause:** any earlier failure made the first "not found" final, so no later snapshot was taken.
- **Fix:** a blob is lost only if it is not found in two consecutive rounds, with a snapshot between them.
- **Test:** case `operations/backup-after-an-outage-omits-a-collected-blob`, `TestBlobIsLostOnlyIfItIsMissingBeforeAndAfterASnapshot`.
