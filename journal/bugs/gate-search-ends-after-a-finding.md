# An unchanged election failed the gate

- **Found by:** the independent test of the gate at 3e5df520.
- **Symptom:** an election among 48 ranks exited with 3 on its own baseline. 76ef93c exited with 0.
- **Cause:** a job with a finding ended its search of schedules after 12 core-seconds, and a job without one preemption does not pass the gate.
  Since cfa19aa0, the evaluation of the changes of `restart` counts against that budget too.
- **Fix:** the search continues after a finding, with the limits of a job that has none. Only a trial of a fix ends early.
- **Cost:** up to three minutes of logical work for a failing job with many schedules. That concerns 1 of the 60 broken jobs of `night generate --coordinated --seed 1`:
  `s1-017` takes 162 in place of 34 core-seconds, still covers no preemption, and so has the status 3 at the gate, as in 76ef93c.
  That pattern with 12 ranks and 6,000 bytes per file takes about 400 in place of 31 core-seconds, and now covers one preemption: 6,866 executions, which count as 105 s.
  It completes with `--unit-timeout 20s`.
- **Open:** in `s1-017`, a winner's `rmdir` precedes its next election, so each pair of consecutive winners is a class: 27 for 4 ranks, 119 for 8, and by extrapolation about 500 for 16.
  The search ends after 165, because the schedules without a preemption exceed twice the budget. `TestElectionAfterTheRemovalOfALockCoversOnePreemption` shows it.
- **Failed attempts:** four times the run budget ends after 296 classes. Continuing the unbounded search in place of that end reaches the budget of the pairs of crashes
  after 332 classes and 230 core-seconds. A verdict needs [one class for all winners](../unobserved-races.md#what-still-explodes).
- **Tests:** `reports/unchanged-election-fails-the-gate`, `TestSearchContinuesAfterAFindingUntilItCoversOnePreemption`.
