# Long units kept the short jobs of their submission from starting

- **Found by:** the independent test of termination at 76ef93c.
- **Symptom:** two recordings of several minutes held both slots, and four jobs of a second waited for the unit timeout.
- **Cause:** units were stopped only for another share, and the jobs of one submission have the same one.
- **Fix:** if all units of a submission have run for 40 s and a job without a slot waits, the youngest is stopped, and its job follows all others from then on. That
  time doubles with each preemption of the unit. The oldest unit continues, unless it is the only one.
- **Failed attempt:** 10 s. A unit of 30 s then missed its bound beside another developer's jobs.
- **Failed attempt:** one stop per job on a single slot. The stopped job counted as starved after 60 s, and then kept the slot (the independent test of the cluster at
  fb13d592). It now counts as starved only if no other kind of job is ready, and can be stopped again.
- **Cost:** a submission of only long units loses up to about two such periods of one slot per job.
- **Test:** case `termination/long-units-block-short-jobs`, `TestShortJobsPassTheLongUnitsOfTheirSubmission`, `TestSubmissionOfOnlyLongUnitsLosesLittleTime`,
  `TestStoppedJobFollowsShortJobsBeyondTheStarvationTimeout`.
