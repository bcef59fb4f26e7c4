# A read error on a build lost its base

Found by the independent test of a night under faults at 55e29b2. A regression of cluster-transient-read-error.md.

- **Showed:** after `EIO` on every copy of a stored build for longer than `--blob-grace-period`, and a restart, its witness did not replay.
- **Cause:** the store kept the file but forgot the copy, so `listBases` returned neither its base nor an error, and the base was collected.
- **Fix:** the copy keeps its state, marked as unreadable. It does not count, but holds its base, counts again after a successful read, and is
  collected like any other. While the base of a live copy is unknown, nothing is collected.
- **Failed first:** only owners repaired such a copy, so the independent test of this fix stopped a node's collection with an unreadable surplus
  copy. Each node now replaces its own (`TestUnreadableSurplusCopyDoesNotStopTheCollection`).
- **The same mistake elsewhere:** an unreadable `blobs/revision` counted as revision 0, so an empty or restored ledger could collect every blob.
  It now counts as the highest revision. The other reads in internal/cluster fail, wait or lose only a display: the journal's segments, the log, the snapshot,
  `has-replacements` and the known workers.
- **Cost:** after such an error, the blobs of that start stay until the next one.
- **Tests:** `TestBaseOfAnUnreadablePatchIsNotCollected`, `TestUnreadableCopyCountsAgainOrIsCollected` and `TestEmptyLedgerCollectsNothingWhileTheRevisionIsUnreadable`.
