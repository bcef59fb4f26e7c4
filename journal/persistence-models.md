# Persistence models

## Problem
A model that is too strict misses crash states, and one that is too weak raises false alarms. Three
models are specified. `ext4-writeback`, `btrfs` and `posix` had to be designed, without adding cases
to the engines.

## Decision
A model is a row of flags in `internal/model/persistence/model.go`. All models express themselves through
the same five effects, so the lazy disk, the image builder and the counter know none of them. The
graph keeps few edges; a test compares its closure with the rules applied to every pair of nodes.

## Stale data
The first version attached the stale bytes to the S that allocates a sector, at no cost in nodes. It was
dropped before any run: with it, a persisted size implies stale bytes or data, so the zero hole that
ext4 is known to produce would be forbidden. The allocation is now an additional, earlier D of the
sector, and `ext4-writeback` permits everything that `ext4-ordered` does.

## Directories with two names
Splitting a directory's rename into "set the new entry" and "clear the old one" yields images with two
names for one directory, or a reachable cycle. No real directory can hold those, so a witness could not
be replayed. Repairing them in the image builder would have to be repeated in the lazy disk. Instead
`btrfs` renames directories atomically and `posix` clears the old name first, and reachable directories
always form a tree.

## Real file systems
Each sequence runs on a fresh in-memory volume. A copy of the volume counts only if the loop device
completed no write and had none in flight while it was made. 300 sequences on each of five file
systems take 16 s in parallel.

The ext4 models and XFS had no counterexample in 8,000 sequences each. `btrfs` started as `unordered`
plus a split rename plus ext4's forcing of names. It passed the first 300 sequences, which misled:

| seeds | forbidden results | seed and cause | change |
| --- | --- | --- | --- |
| 0 to 7,999 | 1 | 2306: a sync persists a file's current link, but not the create of a name that it has lost | a sync forces only current names |
| 8,000 to 15,999 | 3 | 8070, 15091: after link, unlink and a sync of the directory, the link is back | such a removal is not forced |
| | | 12567: a new file is renamed, its old name is reused and synced, and the file is lost | the parts of a rename are unordered until a name of the file is forced |
| 0 to 23,999 | 4 | 18753: 12567 for a directory | the next use of a volatile directory's old name is not ordered after its rename |
| | | 21497: an unlinked file returns after the directory that took its name is synced and removed | the removal of a reused name first restores its former inode |
| | | 23056: a file is shrunk, extended and its directory synced, and has the new size with the truncated bytes | a `truncate` is an S and a later discard |
| | | 22052: the same within one page, even after an `fdatasync` of the shrunk file | the next extension zeroes the rest of the page |
| 24,000 to 47,999 | 2 | 37229: 21497 with a rename instead of the removal | a rename restores the former inode too |
| | | 35635: a directory is renamed, its parent synced, it is removed, and it is back under its first name | `rmdir` first renames it back |
| 0 to 71,999 | 0 | | |

The test repeats these ten seeds, and all rules but the last two have a litmus test. The last six
results have two explanations: the log holds an inode's size apart from its extents, and removing a
logged name uncovers the committed tree. Both are inferred from the results and were not checked
against the kernel's source. 21497, 22052, 35635 and 37229 undo a completed sync and may be bugs of
btrfs; the model permits them anyway, because users meet them.

- Splitting the rename of a volatile directory was the first idea for 18753. Volatility is known only
  when edges are added, so the model drops an edge instead.
- Not forcing a name that is removed later would also permit 21497, but would lose the name before
  its removal has started, which is a false alarm. An additional micro-operation of the removal does not.
- The rule for 22052 exposed a real bug of stripefs on btrfs in the differential test: truncated
  bytes returned after a later write. Its storage server now zeroes the cut page itself there.
  Recovery's trim does not, because it does not know the model; that matters only after a second crash.

## Reuse of freed blocks
With `data=writeback`, a file was replaced by write, `fsync` and `rename`, and a third file was written back. In 4 of 12
runs the old file, still under its name, held the third file's bytes. `ext4_free_blocks` defers the reuse of a data block
until the commit in every other mode.

| question | options | choice |
| --- | --- | --- |
| Which call makes the R | the freeing call; the allocating write | The later of the two, so that the finding reads "the rename must persist before the write". Allocation is delayed, so an earlier unsynced write counts too |
| Its content | the stale marker; the write's data | Both, in a chain. With the marker alone, a checker that searches for the third file's bytes passed all 215 states |
| Granularity | the file; the sector | The sector. A restart that validates only a header survives a whole-file change |
| An R after a persisted truncate | apply in node order; apply before the truncate | Before it (`Effect.Rank`). In node order it would fill a later hole, which no kernel does |
| Whether the freeing call is forced | repeat the forcing rules in the splitter; build twice | Twice, and only for a trace that has an R |

The rule found a bug in stripefs: `truncate` freed a chunk's blocks and only then lowered its synced length, so a crash
between the two showed another chunk's data. The two calls are now swapped. No vector uses these models.
