# No scenario repeated the first `Save` after a copied step

A known issue of 96954ca. A library that fails on the directory of an interrupted `Save` passed, if the only `Save` of `run`
went into a copied checkpoint.

- Cause: the scenarios skipped a directory whose last durable step the program had copied or abandoned.
- Fix: `save-again` runs there once a later `Save` has begun, unless the program's own unsynced changes have left a listed step unreadable.
  Its saves must succeed and prune. No earlier step is promised, so their second crashes are judged only by recovery.
- Cost: a few representatives in such workloads.
- Test: `TestFirstSaveIntoACopiedCheckpointIsRepeated`.
