# A bug of one crash was shown as one of a second crash

- **Symptom:** a workload without `fsync` met a broken `fsync` in a scenario, and the title began with `second crash`.
- **Cause:** the first crash shrank only to a kill.
- **Fix:** it shrinks to a stop of the idle servers, before or after the workload. If the scenario also fails on new disks, the title names no restart.
- **Failed first:** omitting the restart for each empty cut. `recovery-trusts-its-flag` needs the recovery before it.
- **Test:** `TestBugOfOneCrashIsNotShownAsASecondCrash`.
