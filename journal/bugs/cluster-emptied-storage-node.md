# A running storage node with an emptied directory never healed

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** it stored nothing, and `nodes wait` did not end until a restart.
- **Cause:** only the start created the subdirectories.
- **Fix:** each round of maintenance creates the missing ones. It does not create the directory itself: a coordinator whose ledger was removed with it must not look ready.
- **Cost:** four `stat` calls in 5 s.
- **Test:** `TestRunningNodeHealsAfterItsDirectoryIsEmptied`.
