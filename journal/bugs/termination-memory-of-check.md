# `check` had no memory limit

- **Found by:** the independent test of termination at 76ef93c.
- **Symptom:** a target that grew by 400 MB per second could exhaust the developer's machine.
- **Cause:** only a worker's sandboxes were measured.
- **Fix:** `check` sums the anonymous memory of its process tree every 250 ms. Above seven eighths of the machine's or control group's memory, it stops the running units and
  repeats each alone. So only a unit that needs that much by itself fails, and its job is `incomplete`. The memory of other programs does not count, so load changes no result.
- **Failed attempt:** a repetition beside the idle processes of other jobs, which left jobs `incomplete` that fit alone (the independent test of the cluster at fb13d592).
  It now waits for the preparation of jobs and the prefetch, and ends all idle processes first.
- **Failed attempt:** that wait, for a prefetch that the limit could not stop (the independent test of the cluster at dda5e7df). Now all that runs a target is registered with the
  limiter. A preparation is repeated like a unit, and a description of a target that it has interrupted is not cached. The prefetch is not repeated, because the job runs what it lacks.
- **Cost:** the polls, and the repeated units. A job that needs the last eighth, or swap, no longer completes.
- **Counts** run in the process of `check`, and tested no context. They now unwind at the next test of their budget, and the unit has no result. An exhausted budget
  would instead have changed the division of the count. That costs one atomic load per test.
- **Limit:** other steps in the process of `check`, such as the decoding of a trace or the first slice of a total, continue until their end. Control groups of version 1 are not read.
- **Test:** `TestOnlyAUnitThatExceedsTheMemoryAloneFails`, `TestIdleProcessesDoNotCountAgainstARepeatedUnit`, `TestMemoryLimitFollowsTheSmallestControlGroup`, `TestMemoryOfDescendantsCounts`,
  `TestMemoryLimitEndsThePrefetchWhileNoUnitRuns`, `TestCanceledComputationIsRepeatedForTheNextCaller`, `TestCountEndsWithItsContext`, `TestEachMethodEndsWithItsContext`.
