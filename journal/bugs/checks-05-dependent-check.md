# Ranks were taken as independent without their check

Found by the independent test of the cluster at 0f8e7ff. `restart(io, rank)` passed where the same calls in `restart(io)` failed.

- Cause: the classifier verified only the accesses of `restart`. Those of `check` were seen only in groups that changed a file.
- Fix: the check of each group runs on all first crashes before the search divides by rank.
- Cost: one more exploration of the application in small jobs.
- Test: `TestSecondCrashOfRestartIsFoundAmongManyCrashes`.
