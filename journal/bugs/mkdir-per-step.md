# A correct program whose ranks all attempt each `mkdir` is `UNKNOWN`

Found by the independent test of the selection of schedules at 22e251c; no release has it.

- **Showed:** 4 ranks and 40 steps exceeded the run budget after 199 core-seconds. Before the races of each iteration were tried, they passed in 25.
- **Cause:** a race changes which rank's `mkdir` succeeds. That counted as other calls, so each race of each step got an execution of its own.
- **Fix:** that comparison ignores the rank of a `mkdir`, so one execution has the race in all steps. The job passes in about 145 core-seconds (one run).
- **Left open:** the races that hold a rank until one step add about 30 executions per step, so a longer loop still exceeds the budget. See budgets-09-mkdir-with-restart.md.
- **Test:** `budgets/03-mkdir-per-step`.
