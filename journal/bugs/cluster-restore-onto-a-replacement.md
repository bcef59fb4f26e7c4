# A restore onto a replacement lost blobs

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** A's backup was restored on its replacement D, which refused it and asked for an empty directory. With empty storage nodes, jobs then lost their scripts.
- **Cause:** a backup may have a blob in only one directory, and the advice was to discard that.
- **Fix:** with `--replace A`, D keeps the blobs, joins as any replacement, and only then overwrites A's ledger. Without the flag, the error names it.
- **Open:** a majority of the backup must still start at its own addresses (`TestBackupStartsAtANewAddress`).
- **Failed first:** renaming the ledger at the start. The independent test of this fix did that on all three, which then founded an empty cluster at their own addresses
  (`TestUncommittedReplacementLeavesItsLedgerUnchanged`).
- **Cost:** none.
- **Test:** `TestReplacementKeepsTheBlobsOfTheReplacedDirectory`.
