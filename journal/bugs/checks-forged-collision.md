# A constructed CRC collision of distant sectors passes (a limit)

From the project's own records; it had no test.

- **Shows:** an overwrite of 240 pages whose last four bytes are computed so that the loss of five distant pages preserves the CRC. All crashes pass. The same
  construction with three of 90 pages does not pass.
- **Cause:** the search tests only families of sets that are too small to hold a chance collision.
- **Why no search closes the gap:** a CRC is linear, so a set of lost pages collides exactly if their 32-bit differences add up to 0. There are 6.4e9 sets of
  five among 240 pages, so random data has a colliding one with a probability of 77%, and any 33 pages have a colliding subset. The constructed file is thus an
  ordinary random file, and its trace is that of a correct writer. A search that finds its collision fails, or leaves `UNKNOWN`, most correct files of that size.
- **Rejected on paper:** all triples at any size. That only moves the boundary, and 4% of the correct files of 1,000 pages have one.
- **Tests:** `TestForgedCollisionThatChanceCannotExplainDoesNotPass`; `TestPassWithACollisionThatResemblesChanceStatesTheAssumption`.

## Why this is a limit of any tool

This is row 30 of the false passes of 71c2008, with the same test. A tool sees the script and its bytes, and not how the author chose them.

1. Take any overwrite of n > 32 unsynced sectors under one CRC-32. The n differences are vectors in a space of 32 dimensions, so at least
   2^(n-32) - 1 nonempty sets of them add up to 0. Each is a reachable crash state whose torn content has the right CRC.
2. So a tool that assumes nothing fails every CRC over more than 32 unsynced sectors. To pass any of them, it must ignore some real collisions.
3. Take a file that the tool passes, and one of its ignored sets. The forger's procedure for that set (solve four bytes so that the set cancels) returns
   the four bytes that the file already has, since the solution is unique. The forged script and the honest one are the same text, and get the same verdict.

Every tool that passes a long CRC therefore passes a constructed collision. It can only choose which sets to test, and pays for each with 2^-32 false
findings per correct file. The test's set is one of 6.4e9 of its size, which would fail 77% of the correct files; even the 1.3e8 that contain the last page
would fail 3%. crashcut tests the families of docs/workloads.md, and its report names the lines whose pass rests on the assumption.

## Trailers

The same argument makes a trailer after long real data a limit (`TestTrailerAfterLongRealDataDoesNotFail`). After 60 unsynced pages, about 2^28 sets of holes have the next four bytes of data as their CRC, so
the stock interpreter fails in reachable states. Whether that is chance depends on how the writer got those bytes, which no trace shows:
`TestCRCOfTornPrefixInsideChecksummedDataNeverPasses` has writers that mean them as a CRC.
