# A raised run budget was refused, or listed states without a bound

- **Found by:** the independent review and the independent test of the core at 76ef93c.
- **Symptom:** `continue` refused a job whose run budget had ended in a checker or after a second crash. `--run-budget 1000000000000` made a job of 1 s allocate 100 MB per second.
  The manual gave the default state budget as 2,000,000, although it falls with the size of the trace.
- **Cause:** `continueJob` took a missing stored exploration for the limit of another budget. `restartOnEveryImage` listed one state per 256 runs to learn whether a trace is short.
- **Fix:** `continueJob` tests the reasons, as the report does. A short trace has at most 32,768 states. The manual gives the formula of the state budget.
- **Cost:** above 256 times the default, a run budget no longer extends the restarts from all states to larger executions.
- **Test:** the cases `budgets/continue-refuses-run-budget-limit`, `budgets/default-state-budget-is-scaled` and `review/large-run-budget-enumerates-all-states`.
