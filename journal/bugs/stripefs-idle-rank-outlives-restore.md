# An idle rank got a false `fsync` after a restore

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** rank 1 wrote after the backup, and both ranks passed a barrier. After the restore of all directories, the `fsync` of rank 0 succeeded, and the write was lost.
- **Cause:** each rank had one start token. Tokens have no order, so a rank that had one ignored those of the others at a barrier.
- **Fix:** a client has a set of tokens, a barrier forms the union, and a server requires all of them. The reply of a metadata server that has accepted the set replaces it
  by at most two tokens, which imply the earlier ones.
- **Failed attempts:** none.
- **Cost:** up to 18 bytes in each message.
- **Test:** `TestIdleRankThatOutlivesRestoreIsRefused`.
