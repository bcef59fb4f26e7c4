# A stale cache of the client passed after a barrier

- **Found by:** the independent test of changed builds at 7a74626a.
- **Symptom:** `PASSED` for a client that validates a cached file by its size, in a script of over 128 requests whose rank discards a racing read before a barrier.
- **Cause:** schedules that reach a barrier with the same files and variables continue as one, whatever the state of their clients. A discarded read
  also had no conflict with writes.
- **Fix:** `stripefs/client_state.go` lists the fields of `Client`, `Session` and `File` that the search accounts for. If a build has another one that can hold a result, all its
  added fields are part of the state at a barrier, and no read counts as discarded. That only adds schedules, and none for the unchanged build.
- **Not chosen:** a hash of all responses would end the merging for every build with a cache. Counters alone are ignored for the same reason.
- **What remains:** a cache in plain numbers alone, in a struct of another package, or in the client's network is not compared.
- **Test:** `builds/stale-client-cache-merges-at-a-barrier`.
