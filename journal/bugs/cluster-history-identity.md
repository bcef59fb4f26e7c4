# A later backup overwrites or halts a restored cluster

Found by the independent test of the promises before 298be44.

- **Showed:** after a restore, one coordinator with a later backup of an earlier release, or one made 130 elections later, erased acknowledged
  jobs on all three. With five, it and an empty disk stopped the other three.
- **Cause:** two logs were accepted if their bounded term records did not overlap. An empty disk contradicts nobody, and passed on the members that it
  was told. Two more paths carried such members unchecked: the reply to a delivery, which made an intact coordinator exit as replaced, and discovery.
- **Fix:** a term's first entry has its leader's nonce, and its record is never dropped, so a missing record is itself a contradiction. Every envelope
  is compared, from an index that both sides have committed. replication/history.go has the argument. A member that has not completed its peer state query
  is not believed about third members. After the upgrade each member takes a snapshot, so no log of an earlier release is extended by index and term later.
- **Failed first:** believing such a member about its own slot. The independent test of this fix started a replacement of the abandoned history, which an
  empty member adopted and passed on. A replacement that already has a log must now be named by a second member, in discovery too.
- **Rejected:** "a disk that joins running peers never leads first" does not cover a restart of all. Terms from the wall clock break the promise about
  wrong clocks. Discarding the log at each start turns every restart into a lost disk.
- **Limit:** if the first start of this release mixes two histories that earlier releases wrote entirely, they are told apart only where their records overlap.
  Those disks hold nothing else that identifies a history.
  An empty member that hears two coordinators of an abandoned history, and no running majority for a second, adopts a replacement that both name.
  Two abandoned replacements and an empty member then serve that history, which hides the later jobs and evicts the intact coordinators. Those three
  have the same disks as a group that was never restored, so no comparison among them helps (see [abandoned replacements](cluster-abandoned-replacements.md)).
  Discovery no longer believes a single starting peer that has only announced itself (`operations/02-empty-member-starts-first`), but still one that the credential lists.
  Ignoring all starting peers that the credential lacks was rejected: after two ordinary replacements, a power loss that costs one disk would halt the cluster,
  and a member with the backup's directory would still adopt them.
- **Cost:** Raft log version 3. About 100 bytes on disk per election, forever; one record in each envelope, and all of them to a peer that has not answered yet.
- **Tests:** abandoned_history_test.go, version1_history_test.go, `TestReplacementInAnAbandonedHistoryStopsNobody` and
  `TestSimulationWithDisksOfAnAbandonedHistory`. The other simulations now fail on any false contradiction. The scripted tests keep their expectations.
  Their inputs follow the new format, and the empty member has its own slot.
