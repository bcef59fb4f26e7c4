# A batch passed after its whole manifest was refused

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** `submit` exited with 4 for 1,500 broken scripts that did not fit into the ledger, and `wait --batch` then exited with 0. So it did after a label that was too long.
- **Cause:** the refusal of a whole request left nothing in the batch.
- **Fix:** after each definite refusal, `submit` commits a rejected entry per argument, without the attributes of the jobs. If that is refused too, it commits one for the
  first argument. Such a request may fill 125% of the ledger's limits, which no other request can.
- **Failed attempt:** entries with the first seed only, which one submission without `--seeds` cleared (the independent test of the cluster at fb13d592). A file or
  directory now has one per seed.
- **Failed attempt:** the first 50,000 entries only. The batch passed without the last arguments (the independent test of the cluster at dda5e7df). Any subset that submissions can
  clear has that defect, and all entries of a mistyped `--seeds` could fill the ledger. So such a record begins with `omitted-inputs`, which only `remove` clears.
  A manifest without room for all seeds of its directories first clears those that the batch rejects.
- **Limit:** with one entry for the first argument, a submission of the first argument alone clears the entry; its text names the number of the others. Beyond 125%, `submit` says that the batch
  has no record. Jobs that started before the refusal remain `unlisted`.
- **Test:** `TestBatchDoesNotPassAfterARefusedManifest`, `TestRefusedManifestRecordsEachSeed`,
  `TestRefusalOfMoreEntriesThanAManifestNeedsARemoval`, `TestRepetitionClearsTheRefusedSeedsOfADirectoryBehindManyOthers`.
