# The payload rule passed a stored CRC

Found by the independent test of the cluster at 0f8e7ff. A CRC of a torn prefix, assembled from two literals, counted as payload.

**Cause.** The rule assumed that checksummed data holds no checksum of unknown origin, and guarded that by scanning the source.

**Fix.** The rule is deleted. No narrower one is sound: beyond 32 sectors any four bytes are the CRC of some mixture, so a correct and a
broken writer have the same trace. The tests that required a pass from the rule are replaced by one that is expected to fail.

**Cost.** Of 285 jobs with checksums in the nights 5101, 2702 and 5102, the last two with `--real-data`, nine correct ones no longer pass.
All are `trailer_checksum` with real data. Seven are UNKNOWN after 4 to 36 s on two cores, and two took over 100 s. Both broken ones keep
their finding. The night without real data is unchanged.

**Test.** `TestCRCOfTornPrefixInsideChecksummedDataNeverPasses`, case "arithmetic, irregular".
