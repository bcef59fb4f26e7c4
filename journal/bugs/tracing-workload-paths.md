# An accepted loss of one traced file accepted that of another

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** status 0 after the program synced `so4.nc` instead of `so2.nc`.
- **Cause:** the hash of a program's calls had no paths.
- **Fix:** each process numbers its paths by their first use. The names themselves would make the hash depend on temporary names.
- **Cost:** the `workload_hash` of traced and Go programs changes.
- **Test:** `TestWorkloadHashCoversWhichFileIsSynced`.
