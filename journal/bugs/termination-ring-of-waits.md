# Eight ranks that wait for their neighbors are `UNKNOWN` (open)

- **Found by:** the independent test of usage at 76ef93c, as the case `ring-of-waits-is-unknown`.
- **Symptom:** the schedules with one preemption exceed the run budget, although they have one class.
- **Cause:** not located. The number of redundant executions grows exponentially with the waiting ranks.
- **Test:** `TestRingOfWaitsNeedsFewExecutions`, which is expected to fail.
