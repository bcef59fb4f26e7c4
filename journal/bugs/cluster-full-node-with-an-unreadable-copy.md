# A full node with an unreadable copy never freed its disk

Found by the independent test of the cluster at f1aea96. A regression of cluster-base-of-an-unreadable-patch.md.

- **Cause:** the collection waited for the repair of that copy, and the repair for free space.
- **Fix:** the replacement of an unreadable copy may use the reserve.
- **Test:** `TestFullNodeWithAnUnreadableCopyCollects`.
