# A disk from before a restore diverges silently

Found by a further independent test of the cluster at 0f8e7ff.

- **Showed:** one coordinator denied acknowledged jobs, and passed a failing batch.
- **Cause:** a restored group reuses the terms and indexes of the abandoned history, and Raft compares nothing else.
- **Fix:** each member records the first index and the leader's nonce of its last 128 terms, and sends them while either side is catching up.
  An envelope that contradicts the receiver's log is ignored, so that member answers nothing and logs the remedy.
- **Failed first:** checking only on the starting member. The others adopted incarnations from its disk, and then waited for it.
- **Cost:** Raft log version 2. A backup of an earlier release has records only of the terms after its snapshot.
- **Test:** `TestDiskOfAnAbandonedHistoryAnswersNothing`. The simulations pass on 150 seeds.
