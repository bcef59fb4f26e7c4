# The findings of a stronger contract hid a failing scenario

Found by the independent test of 3bb0569. Under `strict`, with the findings of the unmodified build accepted, a recovery without its first sync was accepted too.

- Cause: a scenario's failure belonged to any finding with the same lost line, and under `strict` nearly every line has one.
- Fix: such findings explain no failure of a scenario that is judged under `commit`, and it runs after their states too. `recover-again` has the job's
  contract, so `recover-commit` repeats it under `commit`.
- Cost: that scenario, only with another `--contract`.
- Test: `TestFindingsOfAStrongerContractHideNoScenario`.
