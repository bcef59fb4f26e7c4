# The budget of the pairs of crashes made an accepted job `UNKNOWN`

- **Found by:** the independent test of the budgets at a47af49.
- **Symptom:** a script of 30 ranks whose only finding is an accepted risk of `restart` was `UNKNOWN`. 76ef93c gives `ACCEPTED`.
- **Cause:** a job with a finding dropped its remaining pairs after 24 s of work, which an ordinary script of that size exceeds.
- **Fix:** the budget is about 100 s, as that of one group of ranks. The rounds keep their size.
- **Failed attempts:** none.
- **Cost:** the cases `termination/pairs-of-rank-groups-have-no-total-budget` and `each-rank-group-repeats-the-failing-pairs` take 120 and 259 core-seconds, in place of 105 and 158 (single runs).
- **Still open:** the selection does not know the accepted risks, so a larger script is still `UNKNOWN` without a higher `--run-budget`.
- **Test:** case `regressions/accepted-restart-risk-is-unknown`.
