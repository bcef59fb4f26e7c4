# A follower behind a 10 Mbit/s link never caught up

Found by the second independent test of the cluster at 0f8e7ff. Every attempt to send the snapshot had the time for 2 MiB/s. Each timeout of a large
transmission now halves that bandwidth, down to 32 KiB/s, and each success doubles it.

Cost: the first attempts are still wasted. Test: `TestSnapshotArrivesOverASlowLink`.
