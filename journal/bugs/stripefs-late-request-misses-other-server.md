# A late unlink or rename missed conflicts on the other metadata server

- **Found by:** the independent test of stripefs at 9bdd6d9a.
- **Symptom:** the delayed `unlink` or `rename` of a killed job destroyed a file that another job had since written and synced, if the file was
  created on the other metadata server. It also ran after another job had renamed the parent directory.
- **Cause:** a server knew only the conflicts of the requests that it had executed itself, and only those on the last component of a path.
- **Fix:** it also notes the writes, size changes and renames of directories among the rows of its backup, which arrive before their call returns.
  Any rename of a directory conflicts with each `unlink` and `rename` without locks.
- **Failed attempts:** none.
- **Cost:** one more round trip for such a call after another client has renamed a directory or written its file.
- **Test:** `TestLateRemovalSeesChangesOnBothServers`; case `stripefs/late-unlink-misses-conflict`.
