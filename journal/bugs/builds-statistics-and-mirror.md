# Two correct builds lost their pass to the new checks of a build

Found by the independent test of builds at 3e5df520.

- **A statistic behind a pointer or in a map** of each response left a job of 8 independent ranks without a verdict. `clearNumbers` did not descend into them, so the
  audit of footprints made all requests conflict. It does now. A slice can be data, so a statistic in one still adds conflicts.
  Test: `statistics-in-a-map-and-a-pointer` in `TestFootprintAuditComparesResultsAndRanges`.
- **The design `mirror` was `FAILED`** on three models. The verdict was right: the scenario `sync-range` reached a deadlock, because the fallback of `syncChunkRange` took the lock
  of the chunk again. The design now syncs the whole chunk for a range. The finding's title named the scenario, because the recorder's error had no
  site. It now names the client's unfinished call (`TestDeadlockInAScenarioNamesTheCallOfTheBuild`).
  Test: `TestMirrorSyncsARangeWithoutADeadlock`.
