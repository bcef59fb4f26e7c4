# An open with O_TRUNC was never tried after another rank's write

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** ranks that each truncate a shared file at their start passed.
- **Cause:** the truncate of an empty file was not recorded, and truncates kept their order with writes.
- **Fix:** each schedule has the truncate if the file is not empty there. Truncates conflict with nothing, so the final files can differ
  between schedules.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
