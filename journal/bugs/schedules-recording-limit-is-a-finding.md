# A limit of the recording was a finding

- **Found by:** an independent test of the limits at 76ef93c.
- **Symptom:** a correct script was `FAILED` if only some schedules exceeded the limit of calls, interpreter steps or memory.
- **Cause:** the executions outside the search recorded each error of a rank, and the last two limits were ordinary errors everywhere.
- **Fix:** all three are a `LimitError`, which leaves the schedule unexplorable.
- **Test:** `TestScheduleThatCannotBeRecordedDoesNotPass`; the case `recording-limit-is-a-finding`.
