# A checker's `bind` met the connections of its previous run

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** EADDRINUSE, and `audit failed`.
- **Cause:** the runs share a network namespace, and the sandbox lacks the capability to create more.
- **Fix:** the observer sets SO_REUSEADDR on each TCP socket before its `bind`.
- **Test:** `TestOwnFilesAndSocketsBehaveAlikeInEachRun`.
