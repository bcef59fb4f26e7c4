# The documented backup lacked blobs

Found by the independent test of the operator's tools at 0f8e7ff. With four storage nodes, about 4 in 35 restored jobs had no input, because all three
owners of a blob could be storage nodes. Adding those to the procedure would have weakened the promise. The first coordinator in a blob's order
is now an owner too, and an acknowledgement needs a coordinator's copy.

Reading showed that storage nodes also collected on the word of an empty or restored ledger. The list of live blobs now has the ledger's
revision, and a copy outlives any listing older than one that named it. Refusing all collection below the highest revision would fill the
disks after a deliberate restore. The file `revision` keeps that number across a restart, for all copies that exist then.

Cost: the coordinators together hold every blob once, and some blobs have four copies. After a restore, orphans stay on storage nodes until
the ledger passes its former revision.

Tests: `TestAcknowledgedBlobIsOnACoordinator`, `TestEmptyOrOlderLedgerCollectsNoBlobOfALaterOne`.
