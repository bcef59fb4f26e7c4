# Nothing detected that the directories of all coordinators were copied back

- **Found by:** the project's own records.
- **Symptom:** the cluster continued without the later jobs and revocations. `cluster restore` exited with 0 for a copy of a running coordinator's directory,
  beside a lagging one and a damaged one. Empty coordinators with a reinstalled founding token lost everything in the same way.
- **Cause:** only the coordinators were asked, and all of them had forgotten.
- **Fix:** each worker and storage node stores the leader's revision with a random ID of that leadership, and shows both to the leader every 2 s. A leader has at its
  election all that earlier leaders have committed, and a quorum read shows that no later leader exists. So a higher revision of another leadership proves a loss, and
  never occurs within the promises. The comparison is with the revision at the election, so the progress of the new history hides nothing. The followers adopt the
  result. Backups and revocations still work. `cluster restore` compares the ledger with the revision that each blob directory records.
- **Failed attempt:** a proof in memory only. The independent test of the cluster at fb13d592 waited until the aging of jobs had passed the observed revision, and a restart then
  ended the refusal. Each election also raises the revision, so each coordinator saves the proof in `ledger-rollback.txt`. It no longer ages or abandons jobs meanwhile.
- **Rejected:** the inode numbers of a directory, which change when an operator moves it and stay in a snapshot of the file system. The word of a client, because any
  developer could then stop the cluster. The existing revision file of a storage node as a reason to stop, because it can be of a history that 71c2008 has abandoned.
- **Cost:** one small call per node in 2 s, and one synced file if the ledger has changed. A stolen worker credential can stop the service. The file is new, with version 1;
  no earlier format changes, and a coordinator of 76ef93c refuses the call without an effect.
- **Test:** `TestStoredObservationStopsAClusterThatWasCopiedBack`, `TestObservationsOfOneHistoryAreNoRollback`, `TestStoreWithALaterRevisionShowsAnOutdatedCopy`.

Later fixes: [a node that connects late](cluster-late-observation.md), and [a proof that was dropped](cluster-ignored-rollback.md).

## What remains

**No fix is possible if nothing that is consulted has changed since the copy.** In one history all coordinators stop at time t, and start later. In another they are copied
at t, commit a job, and are copied back. If no surviving node has stored anything since t, all disks and messages are equal, so a rule that refuses the second refuses every
restart. Likewise, the inputs of `cluster restore` are equal whether a coordinator was copied at t or died at t, unless another input has recorded a later revision.

**These could be detected, and are not:**

- The last 2 s before the coordinators stopped, or about 5 s for `cluster restore`. An acknowledgement would have to wait for a worker's disk, so a cluster
  without a live worker could accept no job. A client has no stored state, and its word must not stop the cluster.
- A later directory of a coordinator that the operator puts back after the new history has begun, if no worker or storage node has stopped that. One that was
  merely down is no such case: after a restart of a majority, the cluster waits for it, and elects its log.
