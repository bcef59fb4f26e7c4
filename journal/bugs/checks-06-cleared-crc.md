# Structural CRC collisions at other lengths passed

Found by the independent test of the cluster at 0f8e7ff. A running CRC without the final inversion passed although a lost append leaves a
valid trailer. A hole between two records (checks/18) gave `audit failed`. `sdk/verified` shares the search.

**Cause.** Beyond rank 14, only mixtures near a list of anchors were matched.

**Fix.** `registerGraph` has every mixture that changes versions where the CRC register recurs: 0, the initial value, the residue, or one
that versions reach repeatedly. It does not depend on the stored value. A graph that is too large leaves the comparison undecided. A new
generator of nested CRCs disagreed with the stock interpreter on 19 of 800 scripts before, and on 15 of 20,000 with the first graph.
Following only base versions missed overwritten ones; selecting those by the direction of the writes still missed 10 of 48,000. The graph
now follows each prefix that reaches a junction when it is written, and the search for cancelling changes tests all sets of 12 neighbors.
A masked CRC can recur only inside sectors, so small data is also searched for mixtures that end as a preimage does.
Two of 48,000 further scripts lost one record with its own CRC; small data with a junction is now also searched for single replacements.

**Cost.** One graph per checksummed value. Apart from the trailers of real data, one of 285 night jobs with checksums took over 1.5 s more than
twice its earlier time, on a shared machine.

**Test.** `TestChecksumReadersMatchStockInterpreter`, `TestVerifiedRangeMatchesLostTailAfterClearedCRC`, and the readers
`running-crc-trailer` and `hole-after-cleared-crc`.
