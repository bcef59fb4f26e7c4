# Cases failed on a loaded machine

- **Found by:** CI at a load of about 100 on 32 cores.
- **Symptom:** `schedules/bounded-never-preempts-inside-a-wait` and `tracing/lost-python-module-gives-no-verdict` reported their fixed bugs.
- **Cause:** the reproductions ended each command after 15 to 150 s, and took the missing verdict for the bug.
- **Fix:** where the bug is a verdict and not a duration, the timeout of a `crashcut` command is 300 s. No expected verdict has changed.
- **Still open:** the cases of `termination` have timeouts of up to 570 s, and no count of logical work. The independent test of the budgets at 6253af11 found that
  76ef93c meets that of `each-rank-group-repeats-the-failing-pairs`, and that `truncates-exceed-the-unit-timeout` asks only for the end of the selection.
