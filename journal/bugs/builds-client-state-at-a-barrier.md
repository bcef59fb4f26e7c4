# A stale cache of the client passed after a barrier

- **Found by:** the independent test of changed builds at 7a74626a.
- **Symptom:** `PASSED` for a client that validates a cached file by its size, in a script of over 128 requests whose rank discards a racing read before a barrier.
- **Cause:** schedules that reach a barrier with the same files and variables continue as one, whatever the state of their clients.
- **Test:** `builds/stale-client-cache-merges-at-a-barrier`.
