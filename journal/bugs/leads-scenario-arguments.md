# Scenarios made invalid calls

Found by the independent test of the cluster at 0f8e7ff. `long_path.star` and `largest_step.star` got false findings.

- Cause: `remove` unlinked a path that a rename had made longer than 4,096 bytes, and the checkpoint scenarios overflowed the step.
- Fix: the scenarios do not make those calls.
- Cost: Not measurable.
- Test: `TestScenariosStayWithinTheLimitsOfPathsAndSteps`.
