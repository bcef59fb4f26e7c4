# A new job reused a result whose trace was lost

Found by the independent test of disk faults at 0f8e7ff. The finding of the resubmitted job had no witness, because a submission checked
only the blobs of its spec. The leader now also makes the blobs of a reusable result durable, and lists the failures in `Submit.Recomputations`.
The new job records the same trace, which also repairs the earlier job. The same batch returns the existing job, so the advice names a new batch.

Cost: one probe per reused blob. Test: `TestResultWithALostBlobIsNeitherReusedNorCommitted`.
