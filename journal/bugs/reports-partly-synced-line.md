# An accepted missing sync of one step accepted that of all steps

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** step 0 of a loop had no `fsync`, and its finding was accepted. After the `fsync` of all steps was deleted, the status was still 0.
- **Cause:** an ID has path patterns without computed numbers, so it does not say which ranks or steps lack the sync.
- **Fix:** if only some of them sync a line's file before one mark, rename or removal, or if only some of its files are ever synced, the finding needs its Acceptance ID. The ID itself is unchanged.
- **What failed:** comparing all calls of the line, whatever follows them. Two night forms in which rank 0 syncs for all ranks then needed an Acceptance ID too.
  The first rule alone missed a rank that marks or syncs for the others, as the independent test of this fix showed.
- **Cost:** so do 3 of the night's 65 broken forms, which sync only their last step. Such an entry must be replaced when the workload's size changes.
- **Tests:** `TestAcceptedMissingSyncOfOneStepCoversNoOtherStep` and `TestAcceptedMissingSyncOfOneRankCoversNoOtherRank` in `cmd/crashcut`.
