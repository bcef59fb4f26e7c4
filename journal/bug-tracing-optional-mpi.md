# A program that detects MPI by a weak symbol crashed

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** with `mpiexec` on `PATH`, `if (MPI_Finalize) MPI_Finalize();` gave a segmentation fault.
- **Cause:** the MPI profile, which defines the symbol, was preloaded into every process.
- **Fix:** only a launcher adds the profile to `LD_PRELOAD`.
- **Open:** such a program still crashes if a launcher starts it (`TestSerialRankHasNoMPISymbols`).
- **Test:** `TestSerialProgramHasNoMPISymbols`.
