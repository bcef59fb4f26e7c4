# A restart that appends rows had no result

Found by the independent test of the cluster at 0f8e7ff. 90 unsynced CSV rows gave no result in 9 minutes. This is only partly fixed.

**Cause.** An append was lazy only in a file with one version, so each conditional append forked on every offset. The stock interpreter then
explored the overlay, which does not apply to its states.

**Fix.** An append is lazy if all versions in the flow have that size, and the stock interpreter reads the disks directly. With 30 rows the
job ends in 20 s on two cores, where it did not in 60 s. With 90 rows it still takes minutes: `len` of a `join` enumerates, and the check
then spends its budget in the solver.

**Cost.** None.

**Test.** `TestAppendsToOneOfSeveralVersionsStayLazy`. The case `usage/09-no-result-for-unsynced-csv` is expected to fail.
