# A read is raced only with a loop's first iteration

Found by the independent test of the executions at f4bcaf3.

- **Showed:** a rank that deleted the input after it read an unsynced last step passed.
- **Cause:** a conflict stood for all iterations.
- **Fix:** the read also follows the last iteration, and the others within 200,000 events.
- **Test:** `schedules/01` in `test/cases`.
