# A correct wait loop that writes is `UNKNOWN`

Found by the independent test of the core at 96954ca.

- **Showed:** a rank that writes a heartbeat until another has finished was taken not to terminate.
- **Cause:** only exchanges without a disk call counted as polling, so the other rank stayed held.
- **Fix:** a rank also counts as polling once it has made more exchanges than the whole first execution.
- **Cost:** such an execution has a few hundred more requests.
- **Test:** `TestWaitLoopThatWritesPasses` in `cmd/crashcut`.
