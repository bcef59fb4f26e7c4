# A job with a limit in recovery advised more executions

Found by a second reading of be73aaa.

- **Cause:** the races that it omits stayed in the count of those "that need more --executions". No execution resolves that limit.
- **Fix:** the schedule error alone stands for them.
- **Cost:** none.
- **Test:** `TestMutants/recovery-loops-on-disk`. It now requires a line of recovery in every other unexplorable entry, and not only in the last.
