# Waits through epoll or another hard link ordered nothing

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** correct programs got findings.
- **Cause:** epoll was not traced, and untraced files were known only by their paths.
- **Fix:** level-triggered events count like those of `poll`, and a size follows the changes through all links of an inode.
- **Rejected:** edge-triggered events. Go's runtime receives them for descriptors that the program never waits for.
- **Test:** `TestEpollOrdersProcesses`, `TestPolledHardLinkOrdersProcesses`.
