# One `function(*arguments)` made every missing argument a finding

Found by the independent test of the fixes after 0f8e7ff. `io.expect("/y", 0)` gave status 1 because of a wrapper elsewhere in the script.

- Cause: a call of a variable with `*` counted for every callee.
- Fix: it counts for built-in functions on its own line, and for functions that the script uses as values.
- Cost: a mistake in a direct call of such a function is still a finding, because its error has the line of the definition.
- Test: `check_verdicts/unrelated_unpacking_call.5.star`.
