# A `stripefs serve` that synced no chunk passed

- **Found by:** the independent test of changed builds at 9d230abf (`start-process-without-fsync-passes`).
- **Symptom:** `PASSED` for a `StartProcess` whose disk ignored `Fdatasync`.
- **Cause:** only the scenario `processes` runs `StartProcess`, and its disks kept unsynced data across each kill.
- **Fix:** a further round on new disks is traced, and syncs each changed file and directory but no whole server. The scenario continues on the smallest crash state that the
  persistence model permits after those events, and requires all names and data after `RecoverCluster`. Other crash states of these servers are not searched.
- **Failed attempt:** with removals in that round, a bug in the recovery of orphans had a finding that named `StartProcess`.
- **Cost:** one more round in a scenario that the jobs of a build share.
- **Test:** `TestProcessesAreJudgedAfterAPowerLoss`.
- **Changed test:** the scenario now finds the seeded bug `boot-record-unsynced` before any fault is searched. That bug therefore keeps the sync in `StartProcess`, and
  its former edit is a build of the test above.
