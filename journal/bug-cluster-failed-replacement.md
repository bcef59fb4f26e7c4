# A replacement that never joined evicted the one that did

Found by the independent test of the fixes to membership.

- **Showed:** of five coordinators, a first replacement reached only a partitioned member, and a second one joined. After the partition the second exited as
  replaced. With two lost disks, an acknowledged job was gone.
- **Cause:** both chose the same generation, and the address broke the tie.
- **Fix:** a replacement that has completed its peer state query outranks one of its generation that has not, and which has therefore acknowledged nothing.
- **Failed first:** starting Raft with the reports collected under the lower rank. The independent test of this fix let two replacements join at once, with a majority each.
  A replacement now repeats the query under its new rank.
- **Open:** an attempt that reached one member still evicts the original machine if that returns. An attempt must outrank a running original, and the member that
  passes it on cannot know that it was stopped (the case `operations/03-failed-attempt-evicts-original`, expected to fail). No fix was tried.
- **Rejected:** requiring a majority's answers before `--replace`, which would end the recovery from a single surviving coordinator.
- **Cost:** one more field in Raft log version 3.
- **Test:** `TestReplacementThatHasJoinedOutranksAFailedAttempt`.
