# A limit after a second crash passed

Found by the independent test of the cluster at 0f8e7ff. A recovery that waited for ever for the lock of an interrupted one passed.

- Cause: for the built-in scenarios, `evaluateRestart` turned a limit into coverage.
- Fix: the first crash is unexplorable. `checkEntryPoint` and `findEntryPointFailure` keep their limits too. A design of test/designs with a small
  run budget now has a second kind of unexplorable state, so its test seeks the advice in all entries.
- Cost: Not measurable.
- Test: `TestLimitAfterASecondCrashIsUnexplorable`, `TestRecoverRunsAfterSecondCrashes`.
