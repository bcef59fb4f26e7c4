# `Restore` cannot read more than 1 GiB

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** `Save` acknowledged such a step and pruned the previous one. `Restore` returned `file too large`.
- **Cause:** `ReadExtent` made one `ReadAll`, which has that limit.
- **Fix:** it continues in parts. Steps that earlier releases saved become readable.
- **Test:** `TestExtentAboveReadLimitIsRestored` in `cmd/stripefs`.
