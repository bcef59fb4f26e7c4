# `nodes wait` ignored a disk without a free inode

Found by the independent test of the cluster at f1aea96. After the permitted stop of another coordinator, submissions were refused.

- **Cause:** the test of free space read only the free blocks.
- **Fix:** a disk without a free inode counts as full.
- **Not tried:** quotas, which `statfs` may not show.
- **Test:** `TestDiskWithoutFreeInodesIsFull`.
