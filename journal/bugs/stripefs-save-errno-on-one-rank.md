# A superseded `Save` had `ECANCELED` on only some ranks

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** `errors.Is(err, syscall.ECANCELED)` differed between the ranks, which then took different branches. So did any other errno.
- **Cause:** the ranks exchanged only the text of an error.
- **Fix:** they also exchange its errno. The error of each rank wraps those of all, because ranks can fail in different ways.
- **Cost:** none.
- **Test:** `TestFailedSaveHasEachErrnoOnAllRanks`.
