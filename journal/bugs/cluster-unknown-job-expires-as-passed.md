# Retention removed an `UNKNOWN` job as a passed one

Found by the independent test of the cluster at bccd09f.

- **Showed:** a job of 0f8e7ff with `skipped_scenarios` and no finding expired before its batch, whose status then went from 3 to 0.
- **Cause:** the ledger's `hasPassed` lacked that condition of `GetConclusion`.
- **Fix:** it has it. The two stay separate, because a stored command must keep its effect: a replay would otherwise bring back a job whose blobs are gone.
- **Cost:** ledger version 7. Versions 1 to 6 open unchanged.
- **Tests:** `TestOnlyAPassedJobExpiresBeforeItsBatch`, which compares the two, and `TestVersion6ExpiresAJobWithSkippedScenarios`.
