# Files that a command had named together replaced each other

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** `wait --batch` exited with 0 although ocean/save.star failed. Either the joint submission had been refused, or later commands had named `ocean/*` and `land/*`.
- **Cause:** that fact was kept only as a relative path in existing jobs. Without a job it was lost, and each subset overwrote it with the same `small/save.star`.
- **Fix:** the ledger keeps each such set of paths while one of them has a current job, and at least for the retention time. A move replaces no job whose relative path a sibling shares.
- **Rejected:** taking a path with a job of other settings for no move. A second checkout that is submitted with two sector sizes would replace only the first.
- **Cost:** ledger version 6, with about 70 bytes per path. Earlier commands replay as before.
- **Tests:** `TestSiblingsOfACommandWithoutJobsStayApart` and `TestSubsetsOfSiblingsStayApart`.
