# A directory of `restart` was not placed apart from two others

Found while reading the placements for the open part of bug-restarts-12. A `restart` created a file in one directory without a sync, synced a second
and marked its end in a third. 25 of 122 such scripts passed, depending on the order of their `mkdir` calls.

- **Cause:** the sync and the marker each force the file if they share its server. Triples were placed only for a `restart` that renames.
- **Fix:** every `restart` gets them, for all directories of `setup` and `run` up to 15, and in the first execution for up to 15 of its own.
- **Failed on the way:** parity masks in place of one execution for each of over 64 named directories. The independent test of this fix passed a missing sync that eight other syncs forced in each mask
  (`TestEachOfManyNamedDirectoriesIsPlacedAlone`).
- **Open:** over 15 directories that are numbered by rank, or made by `run` or `restart`, are placed only in pairs. 64 would need 28 more executions.
- **Cost:** up to one execution per directory, and 10 for numbered ones. Over about 250 names that differ in letters exceed the limit on executions, and give `UNKNOWN`.
  60 jobs of night 7301, 30 of them with a `restart`, have the same verdicts and 11% more runs; the worst has 2.2 times as many.
- **Tests:** `TestDirectoryOfRestartIsPlacedApartFromTwoOthers`; `TestTwoDirectoriesOfRestartAreJoinedApartFromAThird`, whose last subtest is expected to fail.
