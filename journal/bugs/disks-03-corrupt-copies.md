# `nodes wait` counted corrupt copies as healthy

Found by the independent test of disk faults at 0f8e7ff. With a flipped bit in two copies, it permitted the replacement of the third.
Readiness counted names, and a copy was read again only after 24 h.

`nodes wait` now has each node read all its live copies past the page cache, and repair them. The background scrub reads a copy again after
2 minutes, within 5% of the time, so a store of more than about 10 GiB takes longer than 5 minutes per pass.

Cost: `nodes wait` takes as long as a read of the largest node's blobs. Tests: `TestVerifiedNodeHasNoCorruptCopy`, `TestScrubRepairsACopyWithinFiveMinutes`.
