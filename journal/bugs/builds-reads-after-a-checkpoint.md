# No read of `run` was judged after a checkpoint or a race

- **Found by:** the expected-failure test that the fix in builds-records-of-a-script.md left.
- **Symptom:** `PASSED` for a build with stale reads, if the script had called `io.checkpoint`, or if its ranks had made one directory or created one file together.
- **Cause:** the model of `run` had one flag for everything that it could not predict.
- **Fix:** it follows the library's barriers and calls on paths, and gives up only single paths and files. `mkdir` and `create` commute with each other and with changes below them.
  A removal or rename that races makes its path unknown, and so does a rename from or to an unknown path. A file is unknown after a truncate that races with a different change, or
  after a failed change, until one rank empties it. The files that the library opens are never judged.
- **Cost:** none for a script without reads.
- **Test:** `TestWrongReadAfterACheckpointIsAFinding`. `TestUnchangedBuildHasNoWrongResult` now has checkpoints and calls of all ranks (once run with 12,000 seeds).
