# Shortcuts for MPI hid a missing wait

- **Found by:** two independent tests of tracing at 76ef93c.
- **Symptom:** status 0 for a missing join before a barrier, for a missing wait for a spawned job, and for a missing barrier with `MPI_MODE_EXCL`, `MPI_MODE_APPEND` or a script that sets `LD_PRELOAD`.
- **Cause:** a barrier was taken to order all threads of all children of a launcher. The relaxed library silently kept the communicator of some files, and nothing checked that a rank had loaded it.
- **Fix:** a barrier orders only a first thread that makes all barriers of its process, and none in a spawned job. For the two modes, rank 0 opens first and sends its result. The tracer adds the library to the environment of each program below a launcher. The library reports its initialization and each file that it leaves shared, and the coverage names both exceptions.
- **Cost:** the calls of I/O threads and of spawned jobs are held.
- **Test:** `TestBarrierOrdersOnlyItsCallers`; in `tracing/`, the cases `barrier-hides-unjoined-thread`, `barriers-of-a-spawned-mpi-job-hide-missing-wait`, `mpi-exclusive-open-hides-missing-barrier` and `own-ld-preload-disables-mpi-relaxation`. The fixes were run with MPICH only.
