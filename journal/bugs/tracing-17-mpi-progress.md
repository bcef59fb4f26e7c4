# An MPI rank counted as waiting for every message that its library had read

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** an omitted receive passed, and one `MPI_Iprobe` hid a missing barrier.
- **Cause:** the progress engine reads all ready sockets in any call.
- **Rejected:** treating every such edge as uncertain, which makes each correct MPI program UNKNOWN.
- **Fix:** a preloaded library reports point-to-point calls, completions and eleven collectives. Their order follows from matching sends
  with receives, and their bytes order nothing. Bytes of any other call, such as those of MPI-IO, still count, so no real wait is lost. The
  library is C, because it is loaded into C programs. It needs no `mpi.h`, and was tested with MPICH and Open MPI 5.
- **Cost:** about 0.3 s for `cc` per recording on a machine with MPI, and a few lines of log per MPI call.
- **Still open:** reads inside other calls, and all reads after a wildcard `MPI_Irecv`, a persistent request, an intercommunicator or a call
  from a second thread. The coverage names the latter as `unprofiled_mpi_ranks`.
- **Test:** `TestMPIRanksAreOrderedOnlyByTheirWaits`.
