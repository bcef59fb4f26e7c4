# Unsynced renames over one name needed quadratic memory

From the project's own records at 0f8e7ff.

- **Showed:** under `unordered`, the graph of 2,400 renames allocated 32 KB per rename, and that of 400 renames 9 KB.
- **Cause:** each rename follows the creation of its own file and the previous rename, so its side clock copied all earlier ones.
- **Fix:** a clock of 32 or more ancestors extends that of a predecessor in place. Such a clock is not sorted.
- **Rejected on paper:** a persistent trie. The solver scans clocks in its innermost loop.
- **Cost:** `Precedes` scans a clock instead of bisecting it. Building the index still takes quadratic time.
- **Tests:** `TestGraphOfUnsyncedRenamesNeedsLinearAllocation`, `TestSharedSideClocksMatchTransitiveClosure`.
