# An idle rank gets a false `fsync` after a restore

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** rank 1 writes after the backup, and both ranks pass a barrier. After the restore of all directories, the `fsync` of rank 0 succeeds, and the write is lost.
- **Cause:** the start token is per rank. `lowerJobBoots` skips `startTokenIndex`, so a rank that has a token does not learn the later one at a barrier, and the backup knows its token.
- **Test:** `TestIdleRankThatOutlivesRestoreIsRefused` is expected to fail.
