# A label that is composed from the result of a race was taken for a misspelling

Found by the independent test of the engine at af8ce8c. `run` marked `"%d %s" % (rank, "created" if won else "found")`, and the job ended with
"the workload never marks that label" before any race was recorded.

- **Cause:** the label was compared with single string literals only.
- **Fix:** the argument of `mark` is also composed from its literals, through variables, conditions, lists, `+`, `%` and `format`. The label must
  equal one result, numbers aside, so a misspelled one is still an error.
- **Open:** a part that comes from a parameter or from the result of another function counts as a number.
- **Cost:** none.
- **Tests:** `TestOnlyLabelsThatRunComposesMayBeMarkedInRace`; `TestComputedLabelOfAnotherRaceWinnerIsNoError`, whose last part is expected to fail.
