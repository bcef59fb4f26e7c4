# A check that rejects one copied number of a long loop passes

Left open by scenarios-12-15-outcomes.md. A reading of 96954ca added that binary flags and signs counted as numbers.

- **Showed:** a rank that copies step 110 of 120 passed a check that rejects it.
- **Cause:** beyond 200,000 events, an iteration was judged only if its outcome differed in letters.
- **Fix:** the first crashes of every distinct outcome are judged.
- **On the way:** with second crashes too, a correct monitor of 900 steps with a `restart` had not ended after eight minutes. They and the other placements stay open.
- **Cost:** that monitor uses 44% of the run budget. It needs 927 recordings instead of 1,817, because a write and a sync on one line are no longer both iterations.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/copied_number` in `cmd/crashcut`.
