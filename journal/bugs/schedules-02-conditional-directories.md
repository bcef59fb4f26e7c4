# Directories changed after a racing read are never placed apart

Found by the independent test of the executions at f4bcaf3.

- **Showed:** unsynced changes in a conditional branch passed.
- **Cause:** placements came from the first execution, which lacks the branch.
- **Fix:** each race in which a rank continues is repeated with its own changed directories apart.
- **Test:** `schedules/02` in `test/cases`.
