# A new cluster refused every job while one coordinator was dead

- **Found by:** CI at 7e523be5, in which `TestOldDiskDoesNotLoseAcknowledgedJob` failed once.
- **Symptom:** "the cluster has engine version 6, and the client 7", from coordinators that all had engine 7.
- **Cause:** a cluster began with the earlier release, and raised it only when its leader had seen all peers run the later one. That
  observation was in memory until the first command. A leader that started after the death of a peer never made it.
- **Fix:** the leader of an empty ledger uses its own release, unless a peer has answered with an earlier one.
- **Failed attempt:** testing for a ledger version of 0. A new ledger has version 8.
- **Cost:** if a cluster that has never had a job is upgraded while an earlier coordinator is down, that one must be upgraded before it starts.
- **Test:** `TestNewClusterAcceptsItsFirstJobWithoutOneCoordinator`, `TestEmptyLedgerKeepsTheReleaseOfAnEarlierPeer`.
