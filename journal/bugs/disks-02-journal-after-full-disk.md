# Journaled blobs counted as lost after a start on a full disk

Found by the independent test of disk faults at 0f8e7ff. After a power loss, the failure to rewrite a file from the journal was
discarded, and five acknowledged jobs ended `incomplete`.

Such a record now stays in memory and is served from there. Each checkpoint retries it, logs a failure, and frees no segment until it has succeeded.

Cost: memory for up to 45 s of small blobs while the disk is full. Test: `TestJournaledBlobIsServedUntilItsFileCanBeRestored`.
