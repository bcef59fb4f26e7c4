# The swap of a long record with a masked CRC passed

- **Found by:** review of the fix of the structural collisions, and seed 1150 of `TestEverySwapOfRecordsInTheHistoryCollides`.
- **Symptom:** among over 2,048 changed sectors, a record of over 1,024 needed a plain trailer, or a CRC that a script had computed. A Go program has
  neither. A long record was also undecided if three of its sectors cancelled by chance, which one of 5,000 histories had.
- **Cause:** a long run counts only with evidence, and the trailer was the only evidence. Any smaller collision in a record called for the exact solver.
- **Fix:** `hasRareBoundary` accepts a run with one end among at most 64 boundaries, or both among 1,024. A boundary is three unchanged bytes, or the start or end
  of a write. `solveComponent` solves a few inner sectors exactly for each whole version of the record.
- **Still open, and why:** a record of whole sectors without unchanged bytes, in the middle of a write, or among more boundaries. Any run that cancels by chance is
  such a record, for the mask that its last four bytes determine, so no trace tells them apart. Accepting or refusing every long run hits about 3% of the correct
  files of 64 MiB, and 40% of those of 256 MiB.
- **Cost:** at most 128 more sets per sector, beside 1,024, so up to an eighth more real chance collisions.
- **Test:** `TestLongRecordWithAMaskedCRCCollides`, `TestLongRecordCollidesTogetherWithAShortOneInsideIt`.

## An intermediate version that is written in random order

- **Found by:** seed 880594 of `TestCollisionsOfVerifiedRangesAgreeWithWholeImages`.
- **Cause:** a run of the history counted only if its last sector had just changed, or if its trailer was known. Unaligned writes hid that version from the principal ones.
- **Fix:** `addRun` also accepts every run of a history with at most 2^21 of them, and a run with the sectors of another collision.
- **Still open:** in a longer history, a masked record with only one earlier version depends on the principal versions.
- **Cost:** a real chance collision in up to 0.05% more of the small files with three contents of a sector.

## A record without a boundary

- **Failed attempt:** `findRuns` accepted every run that cancels. That finds the swap. But among overwrites of random data, those with a collision rose
  from 3 to 5 of 200 at 16,384 sectors, and from 9 to 26 of 50 at 65,536, so correct checksummed files would lose their passes.
- **Why no rule can do both:** take a run that cancels by chance, and let the mask be the CRC of its body XOR its last four bytes. Both versions have that mask, so a
  writer of masked records produces the same bytes by the same calls. Only further evidence tells the two apart.
- **Narrowed:** `hasRepeatedMask` accepts a run whose CRC, trailer included, equals that of one of the four nearest runs on either side. The counts above stay at 3 and 9.
- **Still open:** the only changed record with its mask, and one whose neighbor is not aligned to sectors, which is no run that cancels. The independent test of
  checks at c820c9e5 found the latter (`checks/masked-record-beside-an-unaligned-one`). No fix was tried.
- **Test:** `TestLongRecordCollidesBesideAnotherWithItsMask`.
