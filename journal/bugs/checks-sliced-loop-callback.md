# A last loop was sliced although a callback changes a list from before it

- **Found by:** the independent test of checks at 76ef93c.
- **Symptom:** a broken script passed, because each slice started with an empty list.
- **Cause:** `isDirectCall` accepted `io.for_each(items, variable)`, so the function in the variable was not analyzed.
- **Fix:** the callback of `for_each` and `for_each_name` must be named, in any form of the call. A `check` with `*args` is not sliced.
- **Cost:** such a loop runs on one core.
- **Test:** `TestLastLoopsHaveTheFailuresOfTheStockInterpreter`; case `checks/sliced-loop-loses-shared-list`.
