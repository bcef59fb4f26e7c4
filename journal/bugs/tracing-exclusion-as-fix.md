# A new --exclude counted as a fix

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** `--baseline` marked the finding of an unchanged program `fixed`.
- **Cause:** a trace did not hold its exclusions. Reports of `--server` traces also omitted all coverage of the recording, expired delays included.
- **Fix:** each pattern is a coverage entry, and a new one makes the cause `unverified`.
- **Test:** case `tracing/exclusion-is-no-fix`.
