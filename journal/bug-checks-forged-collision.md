# A constructed CRC collision of distant sectors passes (open)

From the project's own records; it had no test.

- **Shows:** an overwrite of 240 pages whose last four bytes are computed so that the loss of five distant pages preserves the CRC. All crashes pass. The same
  construction with three of 90 pages does not pass.
- **Cause:** the search tests only families of sets that are too small to hold a chance collision.
- **Why no search closes the gap:** a CRC is linear, so a set of lost pages collides exactly if their 32-bit differences add up to 0. There are 6.4e9 sets of
  five among 240 pages, so random data has a colliding one with a probability of 77%, and any 33 pages have a colliding subset. The constructed file is thus an
  ordinary random file, and its trace is that of a correct writer. A search that finds its collision fails, or leaves `UNKNOWN`, most correct files of that size.
- **Rejected on paper:** all triples at any size. That only moves the boundary, and 4% of the correct files of 1,000 pages have one.
- **Tests:** `TestForgedCollisionThatChanceCannotExplainDoesNotPass`; `TestForgedCollisionThatResemblesChanceDoesNotPass` is expected to fail.

The same argument makes a trailer after long real data a limit (`TestTrailerAfterLongRealDataDoesNotFail`). After 60 unsynced pages, about 2^28 sets of holes have the next four bytes of data as their CRC, so
the stock interpreter fails in reachable states. Whether that is chance depends on how the writer got those bytes, which no trace shows:
`TestCRCOfTornPrefixInsideChecksummedDataNeverPasses` has writers that mean them as a CRC.
