# Traces that did not fit suspended all workers

Found by the independent test of the cluster at 0f8e7ff. A refused upload counted as the worker's fault, so other developers waited 8 to 29 s.
`FailRequest.IsStorageFull` now delays only the unit, by up to 30 s. Counting it as the unit's failure would end jobs during a short shortage.

Cost: the waiting job records its trace again in each attempt. Test: `TestFullStorageSuspendsNoWorkerAndEndsNoJob`.
