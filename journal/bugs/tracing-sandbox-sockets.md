# A checker reached a server through a socket below `--sandbox-read`

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** each run sent its recovery request to the user's live server.
- **Cause:** a read-only mount does not prevent `connect`.
- **Fix:** Landlock denies all sandboxed code the sockets of other processes, from its version 9. On older kernels the observer denies a checker's `connect` on a read-only mount; for targets, see [the filter](sandbox-sockets-without-landlock.md).
- **Test:** `TestSocketBelowAReadablePathIsUnreachable`; case `tracing/checker-reaches-server-through-readable-path`.
