# A program that detects MPI by a weak symbol crashed

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** with `mpiexec` on `PATH`, `if (MPI_Finalize) MPI_Finalize();` gave a segmentation fault.
- **Cause:** the MPI profile, which defines the symbol, was preloaded into every process.
- **Fix:** only a launcher adds the profile to `LD_PRELOAD`. In a process without an MPI library, the profile clears the weak references to its symbols.
- **Rejected:** indirect functions, whose resolvers would run before the profile is relocated, and `LD_AUDIT`, which loads a second C library everywhere.
- **Second fix:** under a launcher, `dlsym` still found the symbols. They now have a version that is not the default, which the loader binds and
  `dlsym` ignores (`TestSerialRankLooksUpNoMPISymbol`).
- **Test:** `TestSerialProgramHasNoMPISymbols`, `TestSerialRankHasNoMPISymbols`.
