# The cases of a restart shared the queries of different overlays

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a broken script of 29 lines passed, if an offset divided its pairs of crashes into cases.
- **Cause:** `Prefix.ExploreRest` kept its query cache while the window stayed equal. The results also depend on the overlay and on the case's condition.
- **Fix:** only the first exploration after the recovery keeps the cache. The other caches that outlive an overlay are keyed by content.
- **Cost:** cases with equal windows read the stored files again.
- **Test:** `TestDividedSecondCrashesIncludeEveryRealOutcome`; case `restarts/cases-share-cached-queries`.
