# An accepted loss of one range accepted that of another

- **Found by:** the independent test of the fixes at f1aea96.
- **Symptom:** the entry for an unsynced time stamp gave status 0 after the stamp and the model state had swapped their positions around the `fsync`.
- **Cause:** `hashFileCalls` had only the names of the calls.
- **Fix:** if a process syncs some of its writes to the file, the hash also has the order of the ranges and the length of the unsynced ones.
- **Rejected:** exact offsets, which vary with the length of the synced data and with other processes' appends.
- **Cost:** such an entry must be replaced once, and again if both the workload's hash and the unsynced length change.
- **Still open:** two ranges of equal length with synced data on the same sides (`clients/acceptance-covers-equal-range`).
- **Test:** case `clients/acceptance-covers-other-range`.
