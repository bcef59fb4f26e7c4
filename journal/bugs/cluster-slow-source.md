# One slow worker or storage node left correct jobs incomplete

Found by the second independent test of the cluster at 0f8e7ff. Behind a 1 Mbit/s link, one source made units time out on healthy workers,
because a download left a source only after 8 s without a byte. It now also leaves one that needs over 3 s for 3 MiB. If all are that slow, it
returns to the storage nodes without a minimum rate.

Cost: a receiver whose own link is below 1 MiB/s loses 3 s per source, and a congested relay moves load to the storage nodes.
Test: `TestDownloadLeavesASlowWorkerAndASlowStorageNode`.
