# A schedule replayed fallocate as a shrinking truncate

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** two ranks that each allocate, write and sync their own range gave a false finding under `--stripefs`.
- **Cause:** `fallocate` is recorded as a truncate, and 3f31282 let truncates move past writes.
- **Fix:** a history records every `fallocate`, and each schedule omits those that do not extend the file.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
