# SyncConcurrently resolves all its paths before other tasks run

Found by the independent test of the engine at 298be44.

- **Showed:** a commit whose second `Fsync` can reach a rotated log passed.
- **Cause:** the recorder ran the whole function and then waited. Production releases the server first.
- **Fix:** the task waits before the first call and during each. One more execution lets requests run in the first of these waits.
- **Cost:** that execution, in builds with concurrent syncs.
- **Test:** `TestTimerFiresBeforeAndDuringEachConcurrentSync` in `sdk/record`.
