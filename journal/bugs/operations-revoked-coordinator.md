# The leader kept sending the ledger to a revoked coordinator

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** a job that was submitted a minute after the revocation was in that coordinator's directory.
- **Cause:** only incoming requests and the blob client tested revocations.
- **Fix:** each revocation replaces the connections to the peers, and a handshake refuses a revoked server. A revocation that would leave no majority
  is refused.
- **Cost:** one handshake per peer and revocation.
- **Test:** case `operations/revoked-coordinator-receives-the-ledger`, `TestRevokedCoordinatorGetsNoLaterEntryAndAMajorityCannotBeRevoked`.
