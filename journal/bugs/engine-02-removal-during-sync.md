# An unlink completes a concurrent sync

Found by the independent test of the engine at 298be44.

- **Showed:** a server whose commit removes its log while a timer syncs the log and the table passed.
- **Cause:** the fix of core-02-concurrent-sync.md ended the whole sync before the removal of one of its files.
- **Fix:** the removal gives the file a handle, as in an imported trace, and the sync ends when it does. The early end is deleted.
- **Cost:** none; the trace format already has handles.
- **Test:** `TestConcurrentSyncOutlastsTheRemovalOfItsFile` in `sdk/record`.
