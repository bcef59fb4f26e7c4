# A write that survives only after another rank's sync gets no schedule

Found by the independent test of the core at 0f8e7ff.

- **Showed:** under `ext4-writeback`, two broken workloads passed at most seeds.
- **Cause:** recovery there discards data that no sync has followed. A dictated schedule put syncs before lost writes, but never after surviving ones.
- **Fix:** if that schedule shows nothing, a second one runs a sync after each write that must survive, where the crash permits one.
- **On the way:** 2 of 378 random workloads still passed, although they fail in one of 96 random executions. Their write survives inside a length that
  another rank's write and an earlier sync have made durable. The sync may now follow such a write instead, which finds one of them.
  Under `ext4-ordered`, `ext4-journal` and btrfs the same 378 had no miss.
- **Open:** the other needs two syncs at once, and the first choice for one excludes that for the other.
- **Cost:** up to twice the recordings for a crash that is refuted.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/sync_after_write` in `cmd/crashcut`, and `core/14` in `test/cases`.
