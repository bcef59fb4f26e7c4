# `Files` names an intact file, and omits the damaged one

Found by the independent test of the commands at 0f8e7ff.

- **Showed:** a check read torn data and then its synced checksum. `Files` had only the checksum.
- **Cause:** the file that a check read last counted if either call of the cause changed it, also the one that survived.
- **Fix:** the survivor's file does not count if the witness has all its changes. The file of the lost call replaces it. A file that is the subject of
  the `fail` message always stays.
- **What failed:** the same rule for atomicity causes dropped the damaged trajectories of `femto-32`.
- **Later:** commands-files-from-image.md derives `Files` from the image.
- **Test:** `commands/files-names-intact-file` in `test/cases`.
