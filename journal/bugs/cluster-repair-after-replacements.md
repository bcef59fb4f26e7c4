# An emptied coordinator waited for peers that had been replaced

Found by the second independent test of the cluster at 0f8e7ff. It asked only the addresses of its credential, and discarded the envelopes of the
replacements. It now also asks the members that those name.

That let abandoned replacements take over. It now needs one of them in its credential or `--peers`, and logs this remedy: see [replacement through the log](cluster-replacement-through-the-log.md).

Test: `TestEmptyCoordinatorRejoinsAfterAllItsPeersWereReplaced`.
