# A proved rollback was ignored by backup and restore, and by the successor of a dead leader

- **Found by:** the independent test of the cluster at dda5e7df.
- **Symptom:** `cluster backup` and `cluster restore` exited with 0 although each directory had `ledger-rollback.txt`. If the leader died within a second of the proof,
  the others served jobs, even after its return.
- **Cause:** only a starting coordinator read the file, and the proof moved only from a leader to its followers.
- **Fix:** a backup includes the file. Both commands still write their output, and exit with 3. The leader adopts the proof of any follower from `get-health`. If the former leader
  never returns, the node [repeats its proof](cluster-late-observation.md) to the next one, because it keeps its observation while it is refused.
- **Rejected:** the proof as a command in the log. The leader can die before that commits too, and to accept the loss would need another command.
- **Cost:** one optional field in two responses.
- **Test:** `TestBackupAndRestoreReportAProvedRollback`, `TestProofOfOneFollowerStopsAllCoordinators`.
