# `nodes drain` returns while a unit runs

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** status 0 at once after a restart of the leader.
- **Cause:** a worker that the leader did not list counted as idle.
- **Fix:** each worker must be seen idle.
- **Cost:** draining a worker that stays disconnected for `--retry-timeout` exits with 5. The setting is stored.
- **Test:** `TestWorkerThatANewLeaderLacksIsNotDrained`.
