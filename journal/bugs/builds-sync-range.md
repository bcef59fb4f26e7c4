# A library that used `SyncRange` could not pass

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** the job was `UNKNOWN` with any budget.
- **Cause:** the contract graph knew only `fsync` and `fsync_dir`, and the call did not record its length.
- **Fix:** `sync_range` forces each earlier write that lies inside its range, with its size.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/sync-range-is-no-sync-on-the-contract-graph`.
