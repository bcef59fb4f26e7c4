# The late truncate or write of a killed job changed a renamed file

- **Found by:** the independent test of stripefs at e74e1da9.
- **Symptom:** a job synced a file, and renamed it or its directory. The delayed `truncate` of a killed job then emptied it.
- **Cause:** a rename conflicted only with requests on names, and no storage server learned of it.
- **Fix:** a rename conflicts with `opBeginTruncate` and `opExtendSize` on either metadata server. Its reply lists the clients with unfinished writes, which the renaming client sends to the storage servers.
- **Cost:** one more round trip for a write or truncate after another client's rename of the file or of any directory. A rename during an unfinished write needs one to all storage servers.
- **Test:** `TestLateWriteOrTruncateLeavesRenamedFileUnchanged`; case `stripefs/late-truncate-empties-a-renamed-file`.
