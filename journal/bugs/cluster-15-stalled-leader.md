# A leader with a stalled disk keeps the idle workers

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** a job stayed queued for 310 s under a new leader without workers.
- **Cause:** the blocked replica never stepped down, and heartbeats and leases do not pass through it.
- **Fix:** the leader asks its peers twice a second who leads. After a later term, or six checks without a majority, it turns all callers away.
- **Rejected:** a timeout on its own quorum reads, which would also drop the workers of a leader whose disk is merely slow.
- **Cost:** one call per peer and check.
- **Test:** `TestLeaderWithoutAMajorityIsDeposed` covers the decision. The stalled disk itself was rerun on real processes.
