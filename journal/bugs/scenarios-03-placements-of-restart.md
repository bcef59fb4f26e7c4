# Placements that only `restart` needs were left out

Found by the independent test of 3bb0569. A missing `fsync_dir` passed with 20 directories, once `run` was long. Under `ext4-journal`, a missing
`fsync` passed if two files started on one storage server.

- Cause: the limit of executions dropped placements, and only the relaxed graph moved files. That graph has no second crashes.
- Fix: with a `restart`, the placements of directories are required. Under `ext4-journal`, which alone orders the data of different files, so are
  those that shift any two files against each other.
- Open: a file or directory that `restart` creates has one placement.
- Cost: up to log2 of the directories in executions, and under `ext4-journal` log2 of the files.
- Test: `TestPlacementsOfRestartAreRequiredExecutions`.
