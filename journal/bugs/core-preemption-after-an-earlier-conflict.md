# A rank never ran wholly between two calls of another

Found by the independent test of the core at bccd09f. Rank 0 published a state and then rewrote a total. Rank 1 read both, and failed only if both reads
lay in that window. The job passed.

- **Cause:** a race delays only its inner call. The earlier conflicting calls of that rank had run before the other rank began.
- **Fix:** a rank also runs from its first conflict with the other rank until it waits: directly after each conflicting call, and between the requests of a write.
- **Cost:** about one more recording per side of a conflict.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/preempted_writer`.
