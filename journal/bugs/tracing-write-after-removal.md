# A write to a removed file was dropped

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** with `--stripefs`, a program that overwrites its old version after an unsynced rename passed.
- **Cause:** tracing-14-unlinked-file.md omitted every call after a removal, but a crash can lose the removal.
- **Fix:** a change to bytes that the file has had is refused, unless a sync of the directory has made the removal durable. Scratch files still work.
- **Rejected:** repeating the write. It fails on stripefs, so the program's later calls would be wrong.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
