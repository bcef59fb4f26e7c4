# An intact CRC of a line counted as torn

Found by the independent test of the cluster at 0f8e7ff. A correct script ended with `audit failed`.

**Cause.** The claim about an overlong field found the value among the checksums of its subject's versions, and took it for a fragment of
itself.

**Fix.** A value that a version has is no artifact, so the field is compared in full.

**Cost.** None.

**Test.** The script `crc_of_shifted_lines`.
