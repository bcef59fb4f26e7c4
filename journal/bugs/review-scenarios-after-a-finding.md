# A finding ended the restart scenarios of its layer

Found by the independent review of 0f8e7ff. With that finding accepted, a second bug that needs a restart gave status 0.

- Cause: the search stopped, so that one bug would not be reported once per scenario.
- Fix: all scenarios run, after the first crashes that pass, and `Recover` is still compared with its phases. A failure with the cause
  or the lost line of a known finding belongs to that finding. Any other makes its first crash unexplorable. That state can be a witness,
  which counts as failed, so the coverage kind `skipped_scenarios` makes the job `UNKNOWN` too.
- Rejected: reporting those failures as findings. In the mutants' test, 18 findings had such a failure beside them, each from the same bug.
- Cost: such a bug, if accepted, gives `UNKNOWN` until it is fixed. A failing job runs the scenarios that a passing one runs.
- Test: `TestScenariosContinueAfterAFindingOfTheirLayer`.
- Tried again, after first crashes began to shrink to a stop of idle servers: 18 mutants of one bug then had 2 to 6 findings. So
  `TestScenarioThatFailsBesideAFindingHasAVerdict` is still expected to fail. A fix needs findings that a client shows only once the others are accepted.
