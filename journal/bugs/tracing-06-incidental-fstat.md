# The `fstat` of `fopen` hid a missing barrier

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** ranks that update their own slots of a status file passed without a barrier.
- **Cause:** a status, and any read of an untraced file, followed all earlier writes to the file.
- **Fix:** a status follows only the changes that set the size, and a read only the writes to its range. Untraced files get offsets and a
  lower bound of their size from the log.
- **Still open:** a size that did change counts as a wait, although the program may ignore it.
- **Test:** `TestSynchronizationOrdersProcesses`: `unchanged-size`, `other-range`; `TestSchedulesHaveExactlyThePossibleResults`.
