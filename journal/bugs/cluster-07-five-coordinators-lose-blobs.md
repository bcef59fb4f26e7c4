# Five coordinators lost blobs with a minority of disks

Found by the independent test of the cluster at 0f8e7ff. With one coordinator silent, two wiped disks left about 5 of 60 jobs without scripts.

Two copies acknowledged a blob for any number of coordinators, and repair counted the silent node as an owner. An acknowledgement now needs as
many copies as a majority has members, and repair computes the owners among the nodes that answer. The leader also trusted any blob that it had
stored in the last 1.5 s (K31); that shortcut is deleted.

Cost: with five coordinators, three nodes need free space. Each restart of a node gives some blobs a further copy until it is back. Each
result with an uploaded blob takes one more round trip.

Tests: `TestAcknowledgedBlobSurvivesTwoOfFiveCoordinators`, `TestRepairDoesNotWaitForAnUnreachableOwner`, `TestResultWithALostBlobIsNeitherReusedNorCommitted`.
