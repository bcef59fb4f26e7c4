# Printed lines belonged to the wrong process

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Symptom:** a rank's line on the standard error under `mpiexec 2>&1` hid a missing barrier, and a driver that waits for two children and
  prints one's line got a finding.
- **Cause:** only descriptor 1 was a source; and forwarders were detected under the total order of one disk, in which the driver's wait
  changed no clock.
- **Fix:** descriptor 2 is a source if the process or its launcher has merged it, and a history detects forwarders with its own clocks.
- **Test:** `TestErrorLinesBelongToTheirRanksIfTheLauncherMergesThem`, `TestParentThatWaitsForAnotherChildIsNoForwarder`.
