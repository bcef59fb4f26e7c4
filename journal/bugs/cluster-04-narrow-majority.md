# A leader that 6 of 10 workers cannot reach stays

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** no hand-over in 40 s.
- **Cause:** a follower needed 1.5 times the contacts, because the workers of a slow leader contact all coordinators.
- **Fix:** the leader subtracts the workers that also ask it who leads. Any majority then suffices after four checks; it took 2.6 s.
- **Cost:** none.
- **Test:** `TestAnyMajorityOfUnreachedWorkersCausesATransfer`.
