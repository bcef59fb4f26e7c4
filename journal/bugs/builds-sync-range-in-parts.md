# A library that used `SyncRange` in `restart`, or in two parts, could not pass

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** the job was `UNKNOWN`.
- **Cause:** the simulation of a `Save` did not serve `sync_range`, and the contract graph needed one range that held the whole write.
- **Fix:** the ranges of one rank add up on the contract graph. In the simulation, the call that completes ascending ranges over the last created file is an `fsync`, and any other promises nothing.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/sync-range-has-no-verdict`.
