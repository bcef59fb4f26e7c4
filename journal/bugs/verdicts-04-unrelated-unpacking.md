# One `function(*arguments)` made every missing argument a finding

Found by the independent test of the fixes after 0f8e7ff. `io.expect("/y", 0)` gave status 1 because of a wrapper elsewhere in the script.

- Cause: a call of a variable with `*` counted for every callee.
- Fix: an error in the arguments gets the line of the call, as in the lazy evaluator, and only a `*` on that line counts.
- Failed first: excepting the functions that the script uses as values. A mistake in a direct call of one was still a finding.
- Tests: `check_verdicts/unrelated_unpacking_call.5.star` and `verdicts/04`.
