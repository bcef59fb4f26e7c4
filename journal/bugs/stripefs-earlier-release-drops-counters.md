# One start of 76ef93c made a directory count as an earlier copy

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** all jobs failed with `runs on an earlier copy of its directory`, although no copy existed.
- **Cause:** 76ef93c rewrites `user.boot` without the fields that it does not know.
- **Fix:** `stripefs serve` and `recover` also store the counters in `user.counters`, and read the maximum of both. Counters only grow, and a copy has both attributes of its time.
- **Cost:** one more `setxattr` before each sync of the record. Recordings omit it.
- **Test:** `TestStartOfEarlierReleaseMakesNoCopy`.
