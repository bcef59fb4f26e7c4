# A replacement that never joined evicted the one that did

Found by the independent test of the fixes to membership.

- **Showed:** of five coordinators, a first replacement reached only a partitioned member, and a second one joined. After the partition the second exited as
  replaced. With two lost disks, an acknowledged job was gone.
- **Cause:** both chose the same generation, and the address broke the tie.
- **Fix:** a replacement that has completed its peer state query outranks one of its generation that has not, and which has therefore acknowledged nothing.
- **Failed first:** starting Raft with the reports collected under the lower rank. The independent test of this fix let two replacements join at once, with a majority each.
  A replacement now repeats the query under its new rank.
- **Still failed:** an attempt that reached one member evicted the original machine if that returned. The rank is gone now: see [replacement through the log](cluster-replacement-through-the-log.md).
- **Tests:** `TestReplacementThatReachesAMinorityHasNoEffect` and `TestOneOfTwoReplacementsOfASlotJoins`.
