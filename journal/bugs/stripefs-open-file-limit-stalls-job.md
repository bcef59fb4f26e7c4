# A job above its limit of open files stalled for ten minutes

- **Found by:** the independent test of stripefs at aadcd304. It is a regression of bf24fd69.
- **Symptom:** 20 ranks under `ulimit -n 128` printed nothing for ten minutes, although all servers were running.
- **Cause:** `Key.DialAvailable` counted each error as a lost connection, also `EMFILE`. The connected ranks waited at a barrier, and freed no descriptor.
- **Fix:** it ignores only the errors of a server that is down or unreachable, and returns any other.
- **What remains:** a running client repeats a reconnection after any error, because the outcome of its request is unknown.
- **Test:** `TestJobAboveOpenFileLimitEndsWithThatError`.
