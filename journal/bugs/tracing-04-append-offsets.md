# Other schedules kept the observed offsets of appends

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** two unordered appends gave a log that starts with zeros.
- **Cause:** a history had only writes at offsets.
- **Fix:** each schedule recomputes the offsets of appends and of writes at a shared file position. If a process asks for its position after
  such a write, its data may depend on it, so those writes keep their order.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
