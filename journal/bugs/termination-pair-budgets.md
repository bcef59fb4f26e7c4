# The pairs of crashes had budgets per query and per group, and none for their sum

- **Found by:** the independent test of termination at 76ef93c.
- **Symptom:** a missing `fsync` in 320 calls was never reported, because the root unit searched the causes of failing pairs until its timeout. Jobs with a known finding ran for minutes.
- **Cause:** `decideLeaves`, `listCauses` and `CompleteRules` made any number of queries. Their work, and that of a discarded evaluation, was not charged.
  Each group of ranks had its own budget. If the first crashes were divided into parts, the pairs included first crashes that fail alone.
- **Fix:** each of those searches has a total, and leaves a limit in the report. All work is charged. Costly pairs defer the selection, so the first execution is explored
  and its findings are published meanwhile. A job with a finding drops its remaining pairs after 100 s of work, with a limit. Rounds of pairs grow with the work so far.
- **Failed attempts:** none.
- **Cost:** past those budgets, the count of failed states is a lower bound, and the job is `UNKNOWN` once its findings are accepted. The first crashes of a script with a `restart`
  stay in one unit for up to 8 s. The pairs of many groups take a few more rounds.
- **Test:** `TestPairsAreDroppedOnlyAfterAFindingAndWithALimit`, `TestFirstRoundOfPairsOmitsMostGroups`, and the cases `termination/search-of-pair-causes-has-no-total-budget`,
  `pairs-of-rank-groups-have-no-total-budget` and `each-rank-group-repeats-the-failing-pairs`.
