# An emptied coordinator waited for peers that had been replaced

Found by the second independent test of the cluster at 0f8e7ff. It asked only the addresses of its credential, and discarded the envelopes of the
replacements. It now also asks the members that those name. There is no cost.

Test: `TestEmptyCoordinatorRejoinsAfterAllItsPeersWereReplaced`.
