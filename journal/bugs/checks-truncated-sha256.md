# A truncated SHA-256 counted as torn without a tear

Found by the independent test of the cluster at 0f8e7ff. An intact prefix of eight digits that resembled parts of two known ones was taken
as unequal.

**Cause.** Only a CRC had to occur at a possible tear.

**Fix.** Every checksum of which at most eight bytes are compared has to.

**Cost.** None.

**Test.** `TestTruncatedSHA256ThatResemblesTornOneNeverPasses`.
