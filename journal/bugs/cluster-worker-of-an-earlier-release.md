# A worker of an earlier release took units whose results were discarded

From a lead of the independent test of the cluster at bccd09f.

- **Showed:** a worker that an upgrade had omitted stayed active, and none of its work counted.
- **Cause:** its results lack the hash of the unit's inputs, which looks like a result from before a restore.
- **Fix:** a lease request has the engine version. An earlier one is refused, and the worker exits with the remedy.
- **Cost:** one optional field.
- **Test:** `TestWorkerOfAnEarlierReleaseGetsNoUnit`.
