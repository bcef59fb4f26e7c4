# A restore ignored storage nodes, and one damaged file prevented it

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** after the loss of one disk of seven, findings lost their witnesses. A bad sector or a damaged ledger in any source made the restore
  fail. The new credentials could have revoked names.
- **Cause:** a source was always read as a coordinator's directory, every error of reading was fatal, and the credentials had fixed names.
- **Fix:** each source is classified by its content, and one that is neither kind is an error. A damaged blob or ledger is skipped and reported.
  Credentials get the first name that is not revoked, and `--ledger-from` counts the jobs that it omits.
- **Test:** cases `operations/restore-ignores-storage-nodes`, `unreadable-blob-prevents-restore` and `restore-issues-revoked-credentials`;
  `TestRestoreReadsStorageNodesAndDamagedCoordinators`.
