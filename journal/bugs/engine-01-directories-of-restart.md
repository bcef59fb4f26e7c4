# The directories of `restart` were never placed apart

Found by the independent test of the engine at 298be44. A `restart` without `fsync_dir` passed once `setup` made one more, unused directory.

- Cause: only the directories that `run` changes were placed, and an execution that moved another one counted as a duplicate. A further
  execution also searched second crashes only after the earliest crash of each class, which precedes the marks.
- Fix: with a `restart`, all directories are placed apart. A further execution searches all its first crashes up to 1,000, and otherwise
  those after the first and the last call of each line.
- Open: a directory that `restart` creates has one placement, because second traces have no executions: `TestDirectoryThatRestartCreatesIsPlacedApart`.
- Cost: 16 jobs with a `restart` of `night generate --seed 4101` take 232 core-seconds against 186, with the other fixes of restarts
  (one concurrent run each, loaded machine).
- Test: `TestDirectoriesOfRestartArePlacedApart`.
