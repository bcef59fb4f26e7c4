# The end of a run budget corrupted the query cache

- **Found by:** the independent test of the fixes after 76ef93c.
- **Symptom:** a correct `restart` that reads its own writes failed the audit with a panic under a small `--run-budget`.
- **Cause:** `interruptFunction` made a shallow copy of the private caches. The sampled runs added keys to the shared maps, whose indexes the restored slices lacked.
- **Fix:** those runs get empty private caches.
- **Cost:** they evaluate the queries after a write again.
- **Test:** case `restarts/run-budget-corrupts-query-cache`.
