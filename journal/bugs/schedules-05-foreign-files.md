# `Save` deletes the program's files in the step's directory

Found by the independent test of the executions at f4bcaf3.

- **Showed:** a synced file there was gone. usage-07-delayed-write.md had caused this.
- **Cause:** the removal of leftovers took every name.
- **Fix:** it takes only the library's names.
- **Test:** `schedules/05` in `test/cases`.
