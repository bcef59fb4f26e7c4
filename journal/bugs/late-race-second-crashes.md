# A race beyond the 32nd execution gets no second crash of `restart`

Found by the independent test of the selection of schedules at 22e251c.

- **Showed:** a bug that needs one race and one second crash passed, once twelve harmless races preceded it.
- **Cause:** the recorder skipped that search for a race with the calls of the first execution. Their order can still leave another state.
- **Fix:** the shortcut is deleted.
- **Cost:** one more search of second crashes for each such race of a script with `restart`. It counts against the run budget.
- **Test:** `budgets/01-late-race-skips-second-crashes`.
