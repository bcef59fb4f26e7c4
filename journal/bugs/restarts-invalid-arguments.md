# An invalid argument in a restart made all states unexplorable

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a path with a NUL byte, a negative size, or a size of 2 GiB gave `UNKNOWN`, and the report blamed the run budget.
- **Cause:** the lazy evaluator left such calls to the stock interpreter, which the pairs of crashes do not have.
- **Fix:** it raises the servers' errors for paths, offsets and closed handles, and takes offsets up to 8 GiB. The remaining calls name their cause.
- **Test:** `TestRestartRefusesInvalidArgumentsAsTheServersDo`; case `restarts/abandoned-call-makes-all-states-unexplorable`.
