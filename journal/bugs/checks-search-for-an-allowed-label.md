# An allowed label in a branch without states took 20 core-seconds

- **Found by:** the independent test of checks at 3d193560. A regression of b9cab886.
- **Symptom:** a correct check that asks for the label of the step after the last, in a branch that is hard to refute, took 20 core-seconds per label.
- **Cause:** each unmarked label got a search for a state that asks for it, also where the answer could not change the verdict.
- **Fix:** the search follows the evaluation of the task, and runs once per path, only for a label that would be an error. As at 76ef93c, the coverage lists
  an allowed label even if no state asks for it.
- **Open:** a task that asks for no marked label still searches. If the solver gives up, the label counts, and the job can end in an error as at 76ef93c.
- **Test:** `TestAllowedLabelInAHardBranchNeedsNoSearch`, `TestUnmarkedLabelIsAnErrorOnlyIfAStateAsksForIt`.
