# An unchanged election failed the gate

- **Found by:** the independent test of the gate at 3e5df520.
- **Symptom:** an election among 48 ranks exited with 3 on its own baseline. 76ef93c exited with 0.
- **Cause:** a job with a finding ended its search of schedules after 12 core-seconds, and a job without one preemption does not pass the gate.
  Since cfa19aa0, the evaluation of the changes of `restart` counts against that budget too.
- **Fix:** the search continues after a finding, with the limits of a job that has none. Only a trial of a fix ends early.
- **Cost:** up to three core-minutes for a failing job with many schedules. That concerns 1 of the 60 broken jobs of `night generate --coordinated --seed 1`:
  `s1-017` takes 162 in place of 34 core-seconds, still covers no preemption, and so has the status 3 at the gate, as in 76ef93c.
- **Tests:** `reports/unchanged-election-fails-the-gate`, `TestSearchContinuesAfterAFindingUntilItCoversOnePreemption`.
