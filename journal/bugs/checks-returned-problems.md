# A check that returned a list of problems passed

- **Found by:** the independent test of scripts at b8e0d463.
- **Symptom:** `return [name for name in names if is_damaged(name)]` was `PASSED`. So were a dict, a set, a pair such as `(False, message)`, a count, and any result of `restart`.
- **Cause:** only `False` and strings counted as verdicts, and only in `check` and its callbacks.
- **Fix:** `lazy/verdict.go` has the rule for both interpreters. It also no longer takes a lazy string that is always empty for a message.
- **Not verdicts:** bytes, and a list of `None` and `True`, such as a comprehension over `io.expect`. From `restart`, collections and numbers, which are usually the recovered
  state, and the results of its callbacks, such as that of `io.attempt`.
- **Cost:** a correct callback that returns the data that it has loaded is now an error, unless it is a lambda that only decodes. The changelog has the upgrade step.
- **Test:** `TestOnlyReachableMistakesAreErrors`, `TestCheckThatCannotFailIsAnError`.
