# A concurrent sync is credited to another file

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a correct server whose timer rotates a log during its sync got a finding, or an invalid trace.
- **Cause:** the sync's event was appended when it ended, and its path was resolved there.
- **Fix:** the event follows its file's renames. For a removed name, see engine-02-removal-during-sync.md.
- **Test:** `core/02` in `test/cases`.
