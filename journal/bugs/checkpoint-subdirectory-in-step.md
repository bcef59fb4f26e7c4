# A subdirectory in an old step fails every later `Save`

Found by the independent test of the core at 298be44.

- **Showed:** each `Save` committed its step, returned "is a directory", and pruned nothing.
- **Cause:** pruning unlinked every name in a step's directory.
- **Fix:** it removes the files, and leaves subdirectories.
- **Failed first:** removing them too. The independent test of that fix found that it deleted a checkpoint inside a step.
- **Cost:** none.
- **Tests:** `engine/08-subdirectory-in-a-step-breaks-all-later-saves` and `ledger/05-pruning-removes-nested-checkpoint`.
