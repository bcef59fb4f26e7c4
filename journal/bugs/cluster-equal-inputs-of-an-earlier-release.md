# After the upgrade, fixing one of two equal inputs made the batch pass

Found by the independent test of the cluster at bccd09f. Open.

- **Showed:** under 0f8e7ff, two equal failing files shared a job. After the upgrade, a fix of the first one replaced that job.
- **Cause:** that release stored only the first path. Its snapshot is the same whether or not a second path was submitted.
- **Rejected:** never to replace a failed job of that release, after which no fix could make its batch pass. To take the paths from the commands that are
  still in the log, since coordinators whose snapshots differ in age would then have different ledgers.
- **Upgrade step:** submit each such batch in full once. That records each path.
- **Test:** `TestEqualInputsOfVersion3StayUntilEachIsReplaced`, whose part `at once` is expected to fail.
