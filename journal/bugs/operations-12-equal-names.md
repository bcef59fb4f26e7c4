# Workers with one name abandon jobs

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** four processes replaced each other, and each time counted as a loss.
- **Cause:** only one former incarnation was remembered.
- **Fix:** the last 1,024 are refused.
- **Cost:** 8 bytes per restart.
- **Test:** `TestAllButOneWorkerOfANameAreRefused`.
