# Defects in the evaluation of pairs were silent

- **Found by:** the independent test of restarts, and the independent review, at 76ef93c.
- **Symptom:** a panic or a wrong overlay in the evaluation of pairs gave a pass.
- **Cause:** `decideLeaves` dropped the first crashes whose pairs fail without a second crash, and nothing tested that they fail alone.
  `searchRankGroups` also overwrote the error of one group with the result of the next.
- **Fix:** `auditRejectedCrashes` explores the dropped crashes without second crashes, and the audit fails if one passes. The first error ends the loop over groups.
- **Cost:** one more exploration, of at most the pairs' work, where the caller has not excluded the failing first crashes.
- **Test:** `TestDefectOfThePairEvaluationFailsTheAudit`.
