# The quick suite is `BOUNDED` on the unchanged build

- **Found by:** the measurement of the suite's cost at fb3678f6. It is a regression since 76ef93c, and is open.
- **Symptom:** `check --suite quick` covers "up to 2 preemptions", with status 0. `TestQuickSuiteFindsMissedFaultBugs` took that verdict for a finding.
  `make test-fault-builds` requires `PASSED` of the correct designs, so it is expected to fail; it was not run.
- **Cause:** among the first 25,750 workloads, only `names-race11-466` exceeds the run budget. Two ranks create one file and write two stripes, and the search now
  has every order in which stripes arrive. That fix stays, because it has removed a false pass.
- **Test:** `schedules/equal-striped-writes-are-bounded`.
