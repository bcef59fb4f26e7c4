# A tested fix named a sync that removes no state, and the barrier was denied

Found by the independent test of the core at bccd09f. Four ranks appended records, and rank 0 published their number without a barrier. One finding got
"Add `io.fsync(f)` after the whole loop", and the other "No sync or barrier helps".

- **Cause:** the sync was tried first. Its trial recorded other races, and still failed, but only with the other finding. The barrier was refused because the
  second witness lacked a later iteration of another rank, which no barrier could precede.
- **Fix:** where neither a signal nor a mark follows the lost call, a barrier is tried before a sync. An iteration after that of the early call no longer excludes one.
- **Cost:** a barrier that does not help takes a trial.
- **Test:** `TestVerifiedFixesAreSmallest/header_without_barrier`.
