# set -x turned a test for a program into a missing program

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** a checker with `command -v` got no verdict.
- **Cause:** any write to the standard error after a search counted as "not found".
- **Fix:** the lines of `set -x` do not count.
- **Still open:** a failure right after the search. Its calls are those of `command -v tool || exit 1`, which must give no finding
  (`TestSearchForAnOptionalProgramKeepsTheFinding`).
- **Test:** the `set -x` program in internal/checker/conditions_amd64_test.go.
