# A directory of `restart` was not placed apart from two others

Found while reading the placements for the open part of bug-restarts-12. A `restart` created a file in one directory without a sync, synced a second
and marked its end in a third. 25 of 122 such scripts passed, depending on the order of their `mkdir` calls.

- **Cause:** the sync and the marker each force the file if they share its server. Triples were placed only for a `restart` that renames.
- **Fix:** every `restart` gets them, for all directories of `setup` and `run` up to 15, and in the first execution for up to 15 of its own.
  Over 192 named directories get parity masks in place of one execution each, if the `restart` neither renames nor makes directories. Otherwise
  more than about 250 exceed the limit on executions, and the job is `UNKNOWN`.
- **Failed on the way:** masks from 64 directories on. The independent test of this fix passed a missing sync that eight other syncs forced in each mask
  (`TestEachOfManyNamedDirectoriesIsPlacedAlone`).
- **Open:** over 15 directories that are numbered by rank, or made by `run` or `restart`, are placed only in pairs. 64 would need 28 more executions.
- **Cost:** up to one execution per directory, and 10 for numbered ones. 60 jobs of night 7301, 30 of them with a `restart`, have the same verdicts and 11% more runs; the worst has 2.2 times as many.
- **Tests:** `TestDirectoryOfRestartIsPlacedApartFromTwoOthers`; `TestTwoDirectoriesOfRestartAreJoinedApartFromAThird`, whose last subtest is expected to fail.
