# The late size request of a killed job added half a record to a synced file

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** another job had appended at the same offset, and synced. The file then grew by the rest of the killed job's record.
- **Cause:** `isLate` checked `opExtendSize` only against renames.
- **Fix:** one that would raise the size is also late after any other write or truncate of the file. One that would not is exempt, so that ranks which overwrite a shared file do not conflict.
- **Cost:** one more round trip for an append that overlaps another client's write in time. No disk call changes.
- **Test:** `TestLateWriteHasNoEffectAfterOtherWrite`, `TestWriteOfLiveClientTakesEffectDespiteAppends`.
