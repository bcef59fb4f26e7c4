# fsync failed with EINTR under trace

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** in a program with a signal handler without `SA_RESTART`, `fsync` failed.
- **Cause:** a signal aborts a call whose seccomp notification the listener has not yet received.
- **Fix:** a preloaded library retries the filtered calls. Removing the delays would bring back false passes.
- **Cost:** one run of `cc` per recording, and `LD_PRELOAD` in every traced process.
- **Open:** static programs, direct system calls, a cleared environment and machines without `cc`
  (`TestSignalDoesNotInterruptSyncOfStaticProgram`).
- **Test:** `TestSignalDoesNotInterruptSync`.
