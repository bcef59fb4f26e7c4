# A stopped coordinator still answered

Found by repeating the coordinator's tests under load.

- **Showed:** `TestRollingReplacementLosesNoBlob/states` failed in 3 of 553 runs, also at 96954ca. The wiped leader was listed as complete.
- **Cause:** `node.Serve` returned once its listener was closed, before its connections were. Only a process that outlives its node shows this.
- **Fix:** it closes them before it returns.
- **Cost:** none.
- **Test:** that one, which then passed 491 runs of 491.
