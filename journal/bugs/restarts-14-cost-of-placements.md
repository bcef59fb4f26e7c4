# Placements multiply the second crashes of a correct `restart`

Found by the independent test of the engine at af8ce8c, and by a rerun of `usage/10`, which had no verdict in 180 s on four cores.

| workload | second traces at 96954ca | at bccd09f |
|---|---|---|
| `usage/10` with 3 ranks | 916 in 6 executions, 13 core-seconds | 9,368 in 16, 169 core-seconds |

- **Cause:** each first crash of each placement of the old directories is repeated in each placement of the new ones. One second trace costs the same as before.
- **Fixed:** each placement first repeated the unplaced recovery and restart, to list the placements again (13% of that job). New directories of one parent that
  the restart never uses now move together, so one `mkdir` per rank needs 4 second traces in place of 14 at 64 ranks.
- **Open:** the product itself, for directories that the restart uses. Placing the new directories only in the first execution would still cost over three times as much as
  at 96954ca. It would also miss a bug on a path of `restart` that only another placement reaches, so it was not built.
- **Tests:** `TestUnusedDirectoriesOfRestartMoveTogether`. `usage/10-no-result-for-correct-backup-restart` is expected to fail.

## A large job without placements

Job 185 of night 9632 has 32 ranks, 110 MB and one directory. Its second crashes make 3,928 parts of 1.4 to 3.8 core-seconds. 77% of a profile of 59 parts was
`findEntryPointFailure`: each part runs `restart` and `check` of all ranks on one whole image, even where `Recover` has made the changes of its phases.
That stays, because it also tests the classes of second crashes against the stock interpreter. The job passes, and its night takes 588 to 687 s on 32 cores.
