# The ranks of one `Save` superseded each other

- **Found by:** `TestDesigns`, once every job judged an execution on the production servers.
- **Symptom:** on the servers of `stripefs serve`, the design `incremental-checkpoints` failed each `Save` of several ranks with `ECANCELED`.
- **Cause:** each rank whose first request preceded that of rank 0 acquired the fence itself.
- **Fix:** only rank 0 acquires it. The others hold it once an `AllGather` has brought them its counts.
- **Test:** `TestDesigns/incremental-checkpoints`.
