# Parts of a `causal` exploration repeat its queries

From the project's own records at 0f8e7ff.

- **Showed:** 16 ranks of unsynced overwrites had no result under `--contract causal` after minutes.
- **Cause:** the loop of that contract is divided only if its shared queries are cheap, but the open branches of one index were divided regardless.
  The first unit deferred 291 such classes. Each part computed the queries again, and divided again.
- **Fix:** a phase that shares its queries does not divide branches. That unit now defers one range of indexes.
- **Still open:** the job takes minutes; see [K24-uncounted-work.md](K24-uncounted-work.md).
- **Test:** `TestPathsOfIndexWithSharedQueriesAreNotDivided`.
