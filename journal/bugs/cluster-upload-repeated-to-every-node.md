# On slow links between nodes, a large upload was repeated to every node

Found by the independent test of the cluster at bccd09f.

- **Showed:** at 20 Mbit/s, a trace of 40 MiB was uploaded six times, and acknowledged after 220 s. Larger ones were not acknowledged within 300 s.
- **Cause:** after the body, the client allowed the time for 5 MB/s. It could not see that the receiver was still replicating.
- **Tried and undone:** the receiver sent the status 102 while its transfers advanced, which restarted the client's timeout (90c89e6). A client then stayed
  with the one node whose link was slow. A limit on the extension (9e81a1a) repaired that, but at 4 Mbit/s the trace was then unacknowledged after 230 s,
  against 50 s before. The independent test of the fix found both.
- **Fix:** the second receiver had ignored the first one's copy, and sent it the blob again. It now asks first. The client's repetition is
  then itself the second copy, over the faster link, and no timeout has to guess which link is slow.
- **Tests:** `TestUploadIsRepeatedOnlyForTheRequiredCopies` replaces a test that forbade any repetition, which only the undone design could
  pass. Its links between nodes deliver nothing at all. `TestUploadLeavesANodeThatReplicatesSlowly` guards against the first attempt.
