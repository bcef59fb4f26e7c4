# A move from /tmp to /var prevented all reruns

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** a missing wait passed, because no rerun could start.
- **Cause:** a rerun got an overlay of the common ancestor of both names, but a user namespace cannot overlay a directory with mounts below it.
- **Fix:** such an ancestor gets no overlay. The call then fails with `EXDEV` in a rerun, and `mv` copies the file.
- **Cost:** a program without that fallback still has no reruns, which the coverage says.
- **Test:** `TestMoveBetweenTopLevelDirectoriesKeepsTheReruns`; case `tracing/move-from-tmp-prevents-reruns`.
