# The contract graph assumed properties of the unchanged build

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** scripts were `PASSED` that `--executions 40` failed, on builds with the size in the inode's content, with a new rename operation, and
  with writes in blocks of 2,048 bytes.
- **Cause:** `Placement.HasLocalChanges` refuted failures after `OrdersDirectory` had been withdrawn, and looked only at the first disk call of a
  request. The default footprint named one object. The graph had one extent per write and sector.
- **Fix:** the refuting orders are withdrawn with the guarantees that they imply, and need every disk call of the request to be journaled. An
  operation without a footprint writes a variable that all requests read. An extent ends wherever the recorded disk writes of its call do.
- **Failed attempts:** with every unknown operation in conflict with all requests, the design `client-cache`, which adds three to each write, had no
  verdict after 5 minutes. So one that names only a single object still conflicts only with the requests on that.
- **Cost:** one more access per request in the search of schedules.
- **Test:** `TestVerdictOfAChangedBuild`; cases `builds/withdrawn-guarantee-still-refutes`, `builds/new-operation-misses-its-second-directory` and
  `builds/sector-that-the-build-tears-stays-atomic`.
