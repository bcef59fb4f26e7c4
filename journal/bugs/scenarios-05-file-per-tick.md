# A periodic task that handles one file per tick is judged for 17 files

Found by the independent test of the fixes to scenarios, at 690343f.

- **Showed:** a scrubber that cuts segment 25 of 32 passed.
- **Cause:** the fix of core-03-periodic-task.md took paths that differ only in numbers for one kind of call.
- **Fix:** each path and offset of the workload is a kind of its own. Only new ones are merged, because a task can create those without end.
- **Open:** a task that measures age with `time.Now` never finds it reached. Go can replace that clock only inside a test (`testing/synctest`), and a call of it
  leaves no allocation by which to refuse it. A clock in `wire.Host` would not change existing servers.
- **Cost:** a longer execution for such builds.
- **Test:** `TestPeriodicTaskReachesEveryFileOfTheWorkload` in `sdk/record`.
