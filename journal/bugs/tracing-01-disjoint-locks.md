# Locks that do not conflict hid a missing barrier

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** two processes that lock disjoint ranges, or take only shared locks, passed although neither waits.
- **Cause:** one channel per file stood for all its locks.
- **Fix:** a table of held and released ranges, with their types. A lock follows only the releases of locks that exclude it. `flock` and
  `fcntl` are independent. Conflicting locks still keep their observed order.
- **Test:** `TestSynchronizationOrdersProcesses`: `disjoint-lock`, `shared-lock`, `other-kind-of-lock`.
