# On slow links between nodes, a large upload was repeated to every node

Found by the independent test of the cluster at bccd09f.

- **Showed:** at 20 Mbit/s, a trace of 40 MiB was uploaded six times, and acknowledged after 220 s. Larger ones were not acknowledged within 300 s.
- **Cause:** after the body, the client allowed the time for 5 MB/s. It could not see that the receiver was still replicating.
- **Fix:** the receiver sends the status 102 each second in which its transfers have advanced, which restarts the client's timeout. A stalled node sends none.
- **Failed first:** no limit on that. The independent test of this fix showed that a client then stayed with the one node whose link was slow.
  The extension is now none in the first attempt, and 4, 16, 36... timeouts in the next ones.
- **Result:** two uploads, and 90 s.
- **Cost:** none where the first attempt succeeds. The receiver still starts a further transfer when one is slower than 5 MB/s.
- **Tests:** `TestUploadIsNotRepeatedWhileItIsReplicated` and `TestUploadLeavesANodeThatReplicatesSlowly`.
