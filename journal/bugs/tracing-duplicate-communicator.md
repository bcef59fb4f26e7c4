# One tag on a duplicated communicator hid a missing wait

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** a rank that reports success before it receives the completion message passed.
- **Cause:** communicators with equal members had one key, so a receive counted as a wait for all that the library had read.
- **Fix:** the profile reports the six usual ways to create a communicator. All members do so in one order, which numbers it.
- **Limit:** one from another call, such as `MPI_Comm_idup`, still shares the key.
- **Test:** `TestMPIRanksAreOrderedOnlyByTheirWaits`.
