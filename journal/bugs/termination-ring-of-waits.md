# Ranks that wait for each other were `BOUNDED` or `UNKNOWN`, although they have one class

- **Found by:** the independent test of usage at 76ef93c (`ring-of-waits-is-unknown`), and the independent test of the core at 7e523be5 (`independent-pipelines-are-bounded`).
- **Symptom:** 8 ranks in a ring were `UNKNOWN`. Four pairs of a producer and a consumer with 5 files each were `BOUNDED` after 27 core-seconds.
- **Cause:** the read that ends a wait races with the change that it awaits. The reversal finds the iteration idle and ends without a class, but the other ranks
  run in it, and their races were reversed again under that prefix. So the executions multiplied by the waits of each rank.
- **Fix:** a read is *isolated* if all changes that it can see are in the causal past of its rank. That past then determines its result and the rank's state, so a hash of it
  says in every execution whether the iteration is idle. A reversal that leads to such a read is dropped: the schedule without the idle iteration is the same class.
  A read that another change could reach has no hash, and a waker outside its past keeps its reversal. Reversals for a read that is not known yet wait until the
  unbounded search has no task, and are all added if a probe does not find it idle. Phases with counters, merged steps or reordered requests, and the bounded search, are unchanged.
- **Cost:** one execution per wait remains. The four pairs take 21 executions and 2 core-seconds, and with 26 files each 19 core-seconds (330 before).
  The search stores up to 16,384 deferred reversals.
- **Test:** `TestRingOfWaitsNeedsFewExecutions`, `TestIndependentPipelinesNeedOneExecutionPerWait`, and the comparisons with enumeration `TestDroppedIdleReversalsLoseNoOutcome`
  and `TestUnboundedSearchFindsEveryOutcome`, which also ran on 15,000 programs.
