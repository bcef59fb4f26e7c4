# Long reads were not judged after racing writes, nor on unsynced content

Found by running the design bugs with files of 40 MB at 96954ca: `mirror.no-lock` passed. Unsynced content was open since restarts-06-long-reads-and-encoded-steps.md.

- **Cause:** a long read was judged only if each byte came from the write that began last. In the small workload, the read across a stripe boundary
  found the bug. With longer stripe units the race covers no boundary.
- **Fix:** where durable writes race, the oracle first finds the write that each stripe stores. Earlier unsynced content without a zero sector is read
  too, whenever half of it is new.
- **Rejected:** reading the raced bytes sector by sector. In a build that loses a sync, that has a result per set of sectors.
- **Open:** unsynced content with a zero sector has a result per set of missing chunks, and a read at every sync of a log is quadratic.
- **Cost:** with the two other fixes of the oracles, 25 jobs of night seed 6141 take 113 core-seconds against 109 (one concurrent run each), with equal counts.
- **Tests:** `TestMirrorBugsAreFoundInLongerFiles` in `test/designs`, and the subtest `intermediate content` of `TestBoundsOfTheOracle`.
