# A process that had seen a size was not ordered after the write

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a consumer that polls `stat` got a finding in an impossible schedule.
- **Cause:** the channel had the writer's clock from before the write.
- **Fix:** each file keeps the clock after the change that set its size. A pending write is applied first if the reported size shows it.
- **Test:** `TestSchedulesHaveExactlyThePossibleResults`.
