# `--stripefs` refused a write to an unlinked file

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** stripefs has no files without a name.
- **Fix:** no crash state shows such a file, so the call is omitted if it follows the removal in every schedule. One that races with the
  removal stays refused.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
