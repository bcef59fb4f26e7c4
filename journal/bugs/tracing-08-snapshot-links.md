# `/.final` and `/.initial` omitted symbolic links

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a lost link passed a comparison of listings, and an unchanged one failed it.
- **Cause:** the snapshot skipped them.
- **Fix:** they are listed, and looking one up is the same limit as on the crashed disk.
- **Cost:** the callback of `check.NewTracedPhases` has a second result.
- **Test:** `TestSnapshotsListSymbolicLinks`.
