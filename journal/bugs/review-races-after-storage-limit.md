# Each race is judged against a looping recovery

Found by `TestMutants/recovery-loops-on-disk`, which took about 7 minutes.

- **Cause:** the recorder judged each remaining race, for up to 8 seconds that no budget counts, and retained it because it reached a limit.
- **Fix:** the remaining plans end once a judged race has a crash in the file system's layer that no run budget makes explorable.
  A schedule error names the omission, and also keeps the job from passing.
- **Cost:** such a job can lack findings of the omitted plans until its recovery is fixed.
- **Test:** only the duration of that mutant's test shows the bug.
  It now expects the line of recovery in the last unexplorable entry, because the schedule error comes first.
