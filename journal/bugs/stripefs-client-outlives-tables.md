# A client outlived the tables of both metadata servers

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** after `recover`, `fsync` of a running job acknowledged zeros. After a clean restart of all servers, a `rename` ran twice, and the
  handle of a removed file read as empty.
- **Cause:** the lost writes, responses and removed files were only in the memory of the two metadata servers, and no server refused a client from
  before their loss.
- **Fix:** a clean stop saves the tables in `/tables`, and the next start resumes with them. A start with empty tables begins a new incarnation, which
  each request names and barriers pass on. The servers refuse an earlier one with `ESHUTDOWN`. `recover` removes `/tables`.
- **Cost:** the envelopes have new fields. The tables, which grow with each client and file, are now emptied only by `recover`.
- **Test:** `TestCleanRestartsChangeNoResult`, `TestCleanRestartKeepsRemovalsAndLosses`, `TestRecoveryRefusesEarlierClients`; cases
  `stripefs/job-that-outlives-recover-gets-false-fsync`, `stripefs/clean-restart-executes-request-twice` and
  `stripefs/clean-restart-forgets-removed-files`.
