# A check of the last of 300 unsynced rows leaves its finding unconfirmed (open)

- **Found by:** the independent test of usage at 76ef93c, as the case `last-row-check-is-unconfirmed`.
- **Symptom:** the job is `FAILED` with the right finding, but also has an unexplorable state for the same assertion.
- **Cause:** the selection explores the first execution for its causes within `executionWorkLimit`. Here one fork of the lazy evaluator exceeds that in the solver, so no cause is known,
  and none of the 300 failing cubes of the contract graph is covered. The job's own exploration finds the cause only later.
- **Failed attempts:** without the limit, that exploration takes over 60 core-seconds. With a work budget, the fork passes the limit before the exploration can divide.
- **Test:** the case, which is expected to fail.
