# An empty verified range beyond the size was invalid in a check

Found by the independent test of the cluster at 0f8e7ff. A correct program failed without a crash.

**Cause.** The check required the size to reach the offset. Production compares only the length that it has read.

**Fix.** An empty range is valid if its checksum is that of no data.

**Cost.** None.

**Test.** `TestEmptyRangeBeyondTheSizeIsValid`.
