# A subdirectory in an old step fails every later `Save`

Found by the independent test of the core at 298be44.

- **Showed:** each `Save` committed its step, returned "is a directory", and pruned nothing.
- **Cause:** pruning unlinked every name in a step's directory.
- **Fix:** it removes subdirectories too, as it does the program's own files there.
- **Cost:** none.
- **Test:** `engine/08-subdirectory-in-a-step-breaks-all-later-saves`.
