# `nodes wait` did not write to the ledger's disk

- **Found by:** the project's own records.
- **Symptom:** with `DIR/ledger` on a disk of its own that is unwritable, the command permitted the stop of another coordinator.
- **Cause:** a verification wrote only to the directory of the blobs.
- **Fix:** it writes and syncs a file in both directories.
- **Test:** `TestWaitNamesAnUnwritableLedgerDirectory`.
