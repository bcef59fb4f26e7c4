# Python's open counted as a wait for a file's data

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** a parent without `wait` passed if it synced its child's file through `open(path, "r+b")`, and so did a script that polls `[ -e FILE ]`.
- **Cause:** each `stat` shows the size, and so follows the write that has set it.
- **Fix:** an `fstat` between an open and `isatty`, with which Python chooses the buffering, orders nothing.
- **Still open:** `[ -e FILE ]` makes the same call with the same result as `[ -s FILE ]`, so no rule on one log is right for both
  (`TestExistenceTestDoesNotFollowTheData`). Without the order, the correct consumer of tracing-02-observed-size.md gets its finding again.
- **Test:** `TestStatusInTheOpenOfPythonOrdersNothing`.
