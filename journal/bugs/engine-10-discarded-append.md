# A missing `fsync` gets "no sync removes it" under `ext4-writeback` and `posix`

Found by the independent test of the engine at 298be44. Nearly every night form that lacks an `fsync` had it.

- **Cause:** recovery discards unsynced appends on these models, so a process kill fails too, and its witness has no lost call.
- **Fix:** such a witness is described by the unsynced append of the damaged file, from which the trials derive a sync. IDs do not change.
- **What failed:** any unsynced append of that file blamed another rank's write whose sync was only pending. After a plain `fail`, the last
  append of any file blamed a log (`commands/unrelated-log-blamed`, from the independent test of the fix); the check must now name the file.
- **Test:** `core/no-sync-removes-it-under-writeback` in `test/cases`.
  `commands/06-formatted-name`, from a later independent test, requires that `%s` in such a name matches any text.
