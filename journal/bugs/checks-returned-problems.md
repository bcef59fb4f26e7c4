# A check that returned a list of problems passed

- **Found by:** the independent test of scripts at b8e0d463.
- **Symptom:** `return [name for name in names if is_damaged(name)]` was `PASSED`. So were a dict, a set, a pair such as `(False, message)`, a count, and any result of `restart`.
- **Cause:** only `False` and strings counted as verdicts, and only in `check` and its callbacks.
- **Fix:** `lazy/verdict.go` has the rule for both interpreters. It also no longer takes a lazy string that is always empty for a message.
- **Not verdicts:** bytes, and a list of `None` and `True`, such as a comprehension over `io.expect`. From `restart`, collections and numbers, which are usually the recovered
  state, and the results of its callbacks, such as that of `io.attempt`.
- **Cost:** a correct callback that returns the data that it has loaded is now an error, unless it is a lambda. The changelog has the upgrade step.
- **Test:** `TestOnlyReachableMistakesAreErrors`, `TestCheckThatCannotFailIsAnError`.

## Correct results were refused

- **Found by:** the independent test of checks at c820c9e5, as are the next two.
- **Symptom:** `lambda io, n: io.size(n) or fail(...)`, a lambda that indexes decoded JSON, and a `restart` that returns its recovered text were errors.
- **Fix:** the numbers and collections of all lambdas are ignored again. No syntax tells `load(io, n)` from `list_problems(io, n)`. A string of `restart` counts only if
  it equals a literal of one of its `return` statements, or if one of those formats a literal. A message from a variable or a helper is thus ignored, as in 76ef93c.

## A void group of ranks reported a verdict

- **Symptom:** a correct `restart` was an error for `if not io.exists("/ready"): return False`, where rank 0 creates that file. A regression of f1d887ae.
- **Cause:** the group of a later rank skips the restart of rank 0. A failure voided such a group, and a verdict did not.
- **Fix:** a verdict voids the group, also after a second crash and in `check`. The evaluation of all ranks decides.
- **Test:** `restarts/void-rank-group-reports-a-verdict`.

## A verdict on the contract graph was ignored

- **Symptom:** a script passed if its verdict needed a schedule, a placement or a pair of crashes that no retained execution had.
- **Cause:** only the program of a recorded execution is asked for errors of the script.
- **Fix:** on the contract graph a verdict is a failure, and so a suspect. A guarantee can refute it. `addVerdictCauses` retains the execution that confirms it.
- **Failed attempt:** returning the error from the selector ends the command with status 2, and without a report.
- **Cost:** as with `fail`, a verdict that is neither refuted nor reproduced makes the job `UNKNOWN`, and a refuted one can be a latent finding.
- **Test:** `checks/verdict-on-the-contract-graph`.
