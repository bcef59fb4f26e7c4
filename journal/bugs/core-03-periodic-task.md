# A periodic task stops 16 ticks after the workload

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a server that moves a value without a sync once it is 30 ticks old passed.
- **Cause:** the recorder stopped each chain of timers after 16 runs, and a server has no clock but its ticks.
- **Fix:** one unjudged recording follows the tasks for 100,000 timers, disk calls and pages. If a line makes a new kind of disk call after
  the 16th run, an execution that lasts until the last such call is added. `coverage` gives the bound.
- **Rejected:** a higher constant gives a task that syncs in every tick a trace of that length. Stopping at the first idle tick misses this very case.
- **Open:** no recording can show that a task stays idle for ever, so work after the bound is still missed.
- **Cost:** about 0.15 core-seconds per recording of a build with periodic tasks. stripefs has none.
- **Test:** `TestLateWorkOfAPeriodicTaskIsRecorded` in `sdk/record`, and `core/03` in `test/cases`.
