# The oracle took the calls and their objects from the build

- **Found by:** the independent test of changed builds at dda5e7df.
- **Symptom:** `PASSED` for an `fsync` or a `Save` that returned before it was traced, a `Save` that traced shortened data, a write that changed the caller's buffer, and
  a client that cached a renamed directory.
- **Cause:** the build's `Session` writes the records that the contracts judge, the trace shares the caller's data, and the contract follows the reported IDs.
- **Fix:** the interpreter compares the record of each call with the script's arguments, and adds or corrects it. A changed buffer, or a change of names without a record,
  ends the job with an error. A call must act on the object that its path names, wherever one change of each component happens before it and none overlaps it.
  [Go programs](builds-records-of-a-go-program.md) have their own entry.
- **Cost:** two hashes of the data of each write in each recording.
- **Test:** `TestCodeThatTheOracleReliesOnIsJudged`, `TestBuildThatChangesTheCallersDataIsRefused`.
