# An interrupted `wait` prints a command for another batch

Found by the independent test of the cluster at 96954ca.

- **Showed:** after `wait --batch night --developer NAME`, the printed command selected the user's own batch.
- **Cause:** it omitted `--developer`.
- **Fix:** it repeats the flag.
- **Test:** `TestInterruptedWaitPrintsItsDeveloper` in `cmd/crashcut`.
