# `check` ignores `--baseline-batch`

Found by the independent test of the clients at 96954ca.

- **Showed:** `check` and `verify` listed the flag, but gave no marks, and no error for a missing batch.
- **Cause:** only the commands that run on a cluster read it.
- **Fix:** it is read where `--baseline` is, over a connection of its own.
- **Test:** `TestCheckReadsTheBaselineBatch` in `cmd/crashcut`.
