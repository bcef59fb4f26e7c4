# Logs were replayed in another order in production

Found by the independent test of the cluster at 0f8e7ff. A target whose logs overwrite each other passed. Production also could not replay
43,000 records of 100 calls each (core/08).

**Cause.** `NewReplayPhase` used one record per task on lazy disks, and 65,536 elsewhere.

**Fix.** Every engine and production use the batches of the class engine.

**Cost.** Production runs up to 4,096 tasks per log.

**Test.** `TestLogsAreReplayedInTheOrderOfProduction`.
