# Rewrites of one file withdrew the order of sectors from all files

- **Found by:** the independent test of the budgets at a47af49.
- **Symptom:** a correct script that relies on the order within a header was `UNKNOWN` if it also rewrote and truncated a scratch file 50 times.
- **Cause:** past its budget, the test of guarantees withdrew `OrdersSector` as a whole.
- **Fix:** it first keeps the guarantee for the files with far fewer rewritten pages (`OrderedRewriteLimit`), and tests all their sectors.
- **Failed attempts:** none. A test of only the cheap sectors would assume the guarantee where it was not tested.
- **Cost:** up to three tests in place of two.
- **Still open:** the pairs of crashes and the refutation on `ext4-journal` ignore the limited guarantee. A script that relies on the order in its most rewritten file stays `UNKNOWN` at the default budget.
- **Test:** `TestRewriteLimitOrdersTheSectorsOfFilesWithinIt`, and the case `regressions/rewritten-file-withdraws-sector-order`.
