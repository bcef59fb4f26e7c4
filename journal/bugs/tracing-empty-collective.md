# A collective with a count of 0 ordered its ranks

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** a root that reports success after `MPI_Gatherv` passed, although it does not wait for a rank without elements.
- **Cause:** the profile ignored counts.
- **Fix:** a rank follows only those from which it receives elements.
- **Test:** `TestMPIRanksAreOrderedOnlyByTheirWaits`.
