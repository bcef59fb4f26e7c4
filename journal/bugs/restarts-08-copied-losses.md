# A `restart` that copies several particular losses passed

This is the remainder of checks-K4-several-losses.md. `restart` copied a byte of each of 11 unsynced files, and could not resume from one of the 2,048 results.

- Cause: copied data has no class per value, and no representative had that one.
- Fix: for each call stack that writes copied data, or over 64 values, the lazy evaluator ends `restart` after its first such write, runs it again
  and then runs `check`, for all first crashes at once. Each failure is one more class. Its members are recorded and judged as before, so this
  step cannot cause a false finding.
- Open: that covers a kill, after the first write of a call stack, in the first execution and within the run budget. Power losses in `restart` still
  follow representatives: `TestPowerLossAfterCopyOfSeveralLossesDoesNotPass`.
- Cost: of 31 jobs with a `restart` in `night generate --seed 5511`, 8 have such a write. It adds 0.01 to 3.2 s to them, and none reaches a limit.
- Test: `TestRestartThatCopiesSeveralOfManyLossesDoesNotPass`.
