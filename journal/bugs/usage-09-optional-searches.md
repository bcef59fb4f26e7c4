# Optional searches spent the budget of a lazy check

Found by the independent test of the cluster at 0f8e7ff, and left open by [usage-09-conditional-appends.md](usage-09-conditional-appends.md).

- **Showed:** 90 unsynced CSV rows had no result after 300 s on four cores, with several units of 130 to 200 s.
- **Cause:** the check spent 1,077 million solver steps, in two passes, on searches that would only have pruned branches. It then fell back on the stock
  interpreter, whose parts each took up to a whole quota. Also, the interpreter steps of `restart` were not counted: a task of 7 s counted as 0.8.
- **Fix:** once a lazy run has wasted 2^25 steps, each site searches at doubling intervals until a cheap search rules a branch out. A second pass still searches
  in full. The steps of `restart` count as work.
- **Result:** the job ends with two findings and a tested fix after about 145 s on four loaded cores. Its longest unit took 44 s.
- **Cost:** such a run keeps some impossible branches, so its formulas are larger.
- **Still open:** nearly all states are over the tally budget, and `len` of the `join` in `restart` exceeds the run budget.
- **Tests:** `TestPathSolverSkipsSearchesThatRuleNothingOut`, `TestInterpreterStepsOfRestartCountAsWork`, `usage/09-no-result-for-unsynced-csv`.

| also tried | result |
|---|---|
| no search at all past the limit | 106 million steps. Not kept: a loop may need a search to end |
| every successful search restores its site | 363 million steps |
| `join` of the first fields of a `split` as a prefix of the text | it agreed with the stock interpreter, and `restart` stayed lazy. The check of that larger overlay then exceeded its budget, and the job had no result again. Reverted |
