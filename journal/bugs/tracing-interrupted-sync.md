# fsync failed with EINTR under trace

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** in a program with a signal handler without `SA_RESTART`, `fsync` failed.
- **Cause:** a signal aborts a call whose seccomp notification the listener has not yet received.
- **Failed first:** a library in every traced process that retries the calls. It missed static programs, `env -i` and `exit_group`, whose
  interruption left a program's other threads running. With a relative `TMPDIR`, or a space in it, the loader's errors entered the output.
- **Rejected:** removing the delays brings back false passes. strace's `delay_enter` has a fixed length, and its injected results skip the call.
- **Fix:** a library in strace alone turns the interrupted call's `ERESTARTSYS` into `ERESTARTNOINTR` before the signal is delivered, so the kernel
  restarts it. Without MPI, nothing is preloaded into the program. Libraries are loaded from memory files.
- **Cost:** one run of `cc` per recording.
- **Open:** machines without `cc`, and other architectures than amd64 (`TestSignalDoesNotInterruptSyncWithoutCompiler`).
- **Tried:** no delays without the library. `EINTR` disappears, but the scripts without `wait` and the threads without a join pass again.
- **Test:** `TestSignalDoesNotInterruptSync`, `TestSignalDoesNotInterruptSyncOfStaticProgram`, cases `regressions/01` and `regressions/04`.
