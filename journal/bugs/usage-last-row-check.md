# A check of the last of 300 unsynced rows left its finding unconfirmed

- **Found by:** the independent test of usage at 76ef93c.
- **Symptom:** the job was `FAILED` with the right finding, but also had an unexplorable state for the same assertion.
- **Cause:** the selection explored the first execution for its causes with a quarter of the run budget, which also limits the lazy evaluator. That exploration
  then reached `executionWorkLimit`, so no cause was known, and none of the 300 failing cubes of the contract graph was covered. The job's own exploration has the whole budget.
- **Fix:** if the exploration of the first execution is incomplete and has found no cause, it is repeated with the whole run budget.
- **Failed attempts:** without `executionWorkLimit`, the first exploration takes over 60 core-seconds. With a work budget, a fork passes the limit before the exploration can divide.
- **Cost:** up to 8 s of logical work, once for such a job. The case takes 16 in place of 24 core-seconds, and a check that applies `hash` to 14 sectors 12 in place of 10.
- **Open:** 400 rows exceed the whole budget, and have no verdict after 3 core-minutes, as at 76ef93c. Four times the run budget gave none within 90 core-seconds.
- **Tests:** case `usage/last-row-check-is-unconfirmed`; `TestCheckOfTheLastOfManyUnsyncedRowsStaysLazy`, which is expected to fail.
