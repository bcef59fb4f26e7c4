# A link or rename from /tmp to /var differed in reruns

- **Found by:** the independent tests of tracing at a47af49 and of clients at 7e523be5.
- **Symptom:** a missing wait passed, because no rerun could start. After the first fix, a correct program with `ln` was `FAILED`.
- **Cause:** a rerun needs both names on one mount, but a user namespace cannot overlay a common ancestor with mounts below it. An excluded
  name is on the mount of its traced directory.
- **Fix:** such an ancestor gets no overlay. If two names are on one mount outside the sandbox and on two inside, the tracer emulates the call
  with a copy. A copy differs only in the identity of the inode, so the rerun is rejected where that can show: after a change through one of
  several names, an open of a file that was in use during the copy, or the move of a directory that is in use.
- **Failed attempt:** leaving the call to fail with `EXDEV`. Only `mv` falls back to a copy; other programs continued from a failure that no real run has.
- **Cost:** those rejected programs have only the observed schedule. `st_nlink` and `st_ino` of an emulated link are not those of a real one.
- **Test:** `TestLinkOrRenameBetweenPrivateDirectoriesIsEmulated`, `TestMoveBetweenTopLevelDirectoriesKeepsTheReruns`; cases
  `tracing/move-from-tmp-prevents-reruns` and `tracing/link-from-tmp-fails-correct-program`.
