# A move is never raced if the first execution has no move

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a faulty move passed once an unused directory shifted the placement.
- **Cause:** races came only from the first execution.
- **Fix:** conflicts are also listed in the executions with directories apart and together, and tried where their requests differ.
- **Test:** `TestMoveIsRacedInEachPlacement` in `test/mutants`.
