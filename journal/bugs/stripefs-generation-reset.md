# A metadata server's restart resets truncate generations

A lead of the independent test of plain use at 0f8e7ff.

- **Showed:** after the restart, a write that raced with a truncate had its size and none of its data.
- **Cause:** the storage servers remembered a higher generation than the restarted server gave out, so the write was not repeated.
- **Fix:** a generation starts with the server's epoch.
- **Test:** `TestWriteDetectsTruncateAfterMetadataRestart` in `cmd/stripefs`.
