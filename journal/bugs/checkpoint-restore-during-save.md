# `Restore` fails while another job saves

Found by the independent test of the clients at 298be44.

- **Showed:** a reader of the latest checkpoint got "stale file handle".
- **Cause:** the manifest was replaced, or the step pruned, between a look-up and the read.
- **Fix:** after a failed read, `ListSteps` and `Restore` start again if the manifest has changed.
- **Cost:** one more read of the manifest after an error.
- **Test:** `TestRestoreDuringSaveReturnsOneStep` in `cmd/stripefs`.
