# A node that connected after another election did not show that the directories were copied back

- **Found by:** the project's own records.
- **Symptom:** once the new history had passed the node's revision and had elected another leader, the cluster accepted the observation, and continued without the lost jobs.
- **Cause:** the leader compared only numbers of revisions, and two histories have the same numbers and terms.
- **Fix:** each command carries the random ID of the leadership that has proposed it. The ledger keeps the last revision of each sequence of commands with one ID, and an
  observation names the ID of its revision. `cluster restore` makes the same comparison with the observation of each storage node, which also shows the uncommitted entries of an
  isolated leader as another history. It compares that observation's revision too, which can be later than that of the node's blobs.
- **No false proof:** committed commands never change, so in the observed history some sequence has that ID and ends at that revision or later. A ledger that has not reached
  the revision, or may have dropped the sequence, proves nothing by this rule. So it needs no quorum read.
- **No missed proof:** the new history begins with an election, so its sequences with an ID of the old one end at the copy.
- **Cost:** about 40 bytes per command, and up to 4,096 sequences in a snapshot. The ledger stays at version 9: commands have the ID only once all coordinators run engine 8,
  and the observation's file has one more optional field. An earlier observation has only the comparison with the election.
- **Test:** `TestObservationAfterAnotherElectionStopsAClusterThatWasCopiedBack`, `TestOnlyObservationsAfterACopyDivergeFromIt`,
  `TestForgottenLeadershipAndLaterRevisionProveNoDivergence`, `TestRestoreComparesTheObservationOfAnAbsentStorageNode`.
