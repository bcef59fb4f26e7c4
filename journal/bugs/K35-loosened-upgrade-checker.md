# The upgrade checker accepted findings that no release gives

Found by the review of the fault tests at 0f8e7ff.

- **Showed:** a job that spanned an upgrade could move states between application findings, rename them and mix the files of two releases
  without a violation. Upgrade runs had no restarts or scripts, CI ran neither `--upgrade` nor `--staged`, and only simulated time bounded the
  documented 5 s for a share and 2 s for a silent worker.
- **Cause:** 7d439a0, 0e4f7b9, 98d7790 and 0f8e7ff changed the checker after failing runs.
- **Fix:** each finding is compared by itself again, and a job that was complete before the upgrade in every byte. From 0f8e7ff the product needed
  no change. Upgrades from 36b1068 and 0a65bac were not run again; a job that spans one still unites the files of both releases.
- **Failed on the way:**
  - `crashcut submit` names a job after its script, and that name decides among equally simple witnesses. Scripts go through the client library.
  - The root unit of a trace does not run the target, so a hanging trace job took every slot. The delay faults submit scripts.
  - Beside a developer who is never idle, the hanging units needed up to 55 s to take all slots. That scenario has no cycle of jobs.
  - A silent worker's unit ran elsewhere after 1.66 to 1.85 s, too near 2 s to bound each sample. The test bounds the median.
  - The undisturbed check of all staged workloads had not ended after 4.5 minutes. CI omits `redo_replay` and `download_resume`, which have restarts.
- **Cost:** about 1,200 core-seconds of CI.
- **Test:** `TestOnlyTheWitnessOfAJobThatSpansTheUpgradeMayDiffer`, and `make test-upgrade test-staged test-delays`.
