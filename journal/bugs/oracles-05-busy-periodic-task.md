# A periodic task was stopped in the middle of its work

A remainder of core-03-periodic-task.md, found by reading its fix.

- **Showed:** a task that handles one of 40 files per tick, at 5,000 disk calls each, was recorded without the last four.
- **Cause:** the probe's budget counted from the last client call, so large files spent it.
- **Fix:** it counts from the last new kind of disk call. A task that still finds new work after 500,000 timers, disk calls and pages makes the job `UNKNOWN`.
- **Open:** work after 100,000 without anything new. Only the task's memory tells it from an idle one, and Go cannot inspect a closure.
  A limit there would make every correct build with a periodic task `UNKNOWN`.
- **Open:** `time.Now`. `testing/synctest` needs a test, and the clock of server processes would differ from it. A search of the program for calls of `time.Now`
  would refuse every server that measures a latency.
- **Cost:** a longer probe and execution, only for such tasks.
- **Tests:** `TestCostlyPeriodicTaskReachesEveryFileOfTheWorkload` and `TestPeriodicTaskWithEndlessNewWorkIsALimit` in `sdk/record`.
