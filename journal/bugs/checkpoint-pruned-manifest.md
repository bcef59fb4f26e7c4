# Pruning destroys a checkpoint whose directory is that of a step

A lead of the independent tests before 96954ca, reproduced at that commit.

- **Showed:** a `Save` into `/run/step-1.checkpoint` was acknowledged, and lost once `/run` pruned its step 1.
- **Cause:** pruning kept the subdirectories of a step, but unlinked the other checkpoint's manifest.
- **Fix:** it keeps a manifest too. That has no cost.
- **Test:** the checkpoint `land` of `ledger/05-pruning-removes-nested-checkpoint` in `test/cases`.
