# A label that is composed from the result of a race is taken for a misspelling (open)

Found by the independent test of the engine at af8ce8c. `run` marked `"%d %s" % (rank, "created" if won else "found")`, and the job ended with
"the workload never marks that label" before any race was recorded.

- **Cause:** the label is compared with single string literals only.
- **Tried, in 16aa07f:** composing the argument of `mark` from its literals, through variables, conditions, lists, `+`, `%` and `format`. The example got its finding.
- **Why it was undone:** the independent test of that change passed a program without any sync. Its `mark` stood after a loop, and the composition excused the
  labels of all iterations. A false pass is worse than this error. A sound rule needs the labels of all executions, which the first one lacks.
- **Tests:** `TestLabelOfAnEarlierIterationThatNoScheduleMarksIsAnError`. `TestComputedLabelOfAnotherRaceWinnerIsNoError` is expected to fail.
