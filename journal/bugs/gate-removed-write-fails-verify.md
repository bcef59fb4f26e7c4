# `verify` refused a script that no longer writes the damaged file

- **Found by:** an existing test of `verify`, after the fix in `gate-renamed-marker.md`.
- **Symptom:** status 3 for a fix that only deletes the faulty write.
- **Cause:** the damaged file was itself a path that the check names and that the script no longer creates.
- **Fix:** if all files of the finding have vanished, they do not count as unused paths.
- **Argument:** a file that is never written cannot be damaged. If a new path has replaced it, the test for replaced files still gives the status 3, and a vanished marker does too.
- **Cost:** none.
- **Test:** `TestVanishedFilesOfAFindingAreUnusedOnlyIfReplaced`.
