# An unreadable copy that exceeded the free space kept a disk full

Found by the independent test of the cluster at d993e7a. It remained after cluster-full-node-with-an-unreadable-copy.md.

- **Cause:** the collection waited for the repair of that copy, whose base was unknown, and the repair did not fit into the reserve.
- **Fix:** an unreadable copy does not prevent the collection if other nodes confirm enough intact copies for durability. Each of those has its own base.
- **Cost:** one probe per unreadable copy and round.
- **Test:** `TestNodeCollectsAlthoughTheRepairOfAnUnreadableCopyFails`.
