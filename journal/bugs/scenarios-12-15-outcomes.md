# Inner iterations: one false pass, and a correct monitor that is UNKNOWN

Found by the independent test of the fixes to schedules, at 1434c0d. schedules-inner-iteration.md had caused the second.

- **Showed:** a rename that races with iteration 70 of 100 passed. Ranks that copy a counter of 899 steps exceeded the budget.
- **Cause:** an iteration was judged if the calls differed. The rename gives the same calls in another order, and each value of the counter other data.
- **Fix:** the outcome includes the order of conflicting changes, and ignores numbers in paths and short data. The budget is half as large again.
- **Open:** beyond 200,000 events, a check that rejects only one copied number can pass. Loops of several thousand steps are `UNKNOWN`.
- **Cost:** each iteration is still recorded. The monitor takes 75 core-seconds, and took 4 at 298be44.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/inner_iteration_order` in `cmd/crashcut`, and `TestCallHashCanIgnoreNumbers` in `sdk/record`.
