# Slow syncs on all coordinators stop the cluster

Found by a further independent test of the cluster at 0f8e7ff.

- **Showed:** with syncs of 1 s, no job finished in 120 s.
- **Cause:** a write blocks the replica for longer than the election timeout.
- **Fix:** a node's logical clock runs up to 8 times slower, by the shorter of its last two writes.
- **Cost:** such a cluster takes up to 14 s to detect a dead leader. Writes that take longer than the timeout of 7 s still stop it.
- **Test:** `TestFollowerWithASlowDiskWaitsForItsLeadersWrite`.
