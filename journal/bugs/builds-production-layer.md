# A default job never ran the production servers

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** a server of `stripefs serve` that skipped an `fsync` was `PASSED`, and `UNKNOWN` without a finding under `--faults`.
- **Cause:** only executions with faults used `StartRestartableServers`, and the job dropped the findings of their baseline.
- **Fix:** every job with a selector judges one more race, on those servers. A failing baseline reports its findings.
- **Then:** a bug of that layer that needs another schedule or placement still passed. Both orders of the ranks and all placements are now
  repeated on those servers.
- **Then:** a bug that needs a paused rank still passed. Those executions now get their preemptions too, for about twice the races
  (`TestProductionServersAreJudgedWithAPausedRank`).
- **Cost:** one more recording and exploration per order and placement. A Go program without `--executions` runs once, and so still omits the layer.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/bug-in-the-production-server-has-no-finding`.
