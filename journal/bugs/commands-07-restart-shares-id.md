# Restart shares ID

Found by an independent test at 0f8e7ff. One accepted risk accepted every mistake of `restart` in one crash window.

- Cause: The ID held only the call of `run`.
- Fix: The last five digits of an application ID also hash the code of `restart`, without docstrings and messages.
- Cost: Those IDs change once, and with each edit of `restart`. The run prints the replacement. A new report field was rejected, because it changes the ledger.
- Test: `test/cases/testdata/commands/accepted-risk-covers-other-restart-bug`.
