# Different errors of ranks shared one finding ID

- **Found by:** a lead of the independent test of the engine at 96954ca, reproduced at bccd09f.
- **Symptom:** two `fail` calls of `run` that need different schedules were one finding, and accepting it gave status 0. Unrelated scripts had that ID too.
  So did an `open` that a `rename` overtakes and one that overtakes the `rename`.
- **Cause:** an error without a racing call had the ID of the workload's changes, and one with a racing call only that call's.
- **Fix:** the first kind has the ID of its stack; the recorder stores that stack as the event's site. The second kind is
  split by its reason and by the side of a `rename`. Both need their Acceptance ID.
- **What failed:** one ID per failing line for the second kind too. One early `rename` then had a finding for each call that it overtakes.
  The independent test of this fix found that the whole message gave one missing barrier a finding per quoted content, and that a plain ID accepted
  another file's error in the same loop. The message's first path alone still gave a loop over a listing one finding per name, so errors with one stack are one finding.
- **Cost:** these IDs change once, and the run prints their replacements.
- **Tests:** `TestAcceptedRankErrorCoversNoOther`, `TestDataInTheMessageOfARankErrorChangesNoID` and `TestAcceptedRaceCoversNoFurtherError` in `cmd/crashcut`.
