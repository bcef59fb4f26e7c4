# mpi4py's recv of a large object counted as a wait for other ranks

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** a rank that omitted one `comm.recv` passed.
- **Cause:** that call is `MPI_Mprobe` and `MPI_Mrecv`. The second was not profiled, so every message that it drained counted as a wait.
- **Fix:** `MPI_Mrecv` and `MPI_Imrecv` are profiled. The probe has already ordered the rank after the sender.
- **Test:** `TestMPIRanksAreOrderedOnlyByTheirWaits`, with MPICH and Open MPI.
