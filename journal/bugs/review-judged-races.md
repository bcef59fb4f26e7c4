# Races beyond 32 executions lack second crashes and the job's contract

Found by the developers' own reading of 298be44. schedules-04-execution-limit.md had caused it.

- **Showed:** a `restart` that rewrites a file in place after the 40th race passed. So did a close without a sync, under `--contract close`.
- **Cause:** the recorder dropped such a race if its first crashes passed the default contract.
- **Fix:** it also searches the life cycle, and the trace counts the dropped races. A job with another contract then records again under that one.
- **Rejected:** retaining all races, which makes a correct chain of 10 ranks `UNKNOWN`.
- **Cost:** that chain with a `restart` takes 10 core-seconds instead of 6.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/late_race_restart` and `TestRecorderJudgesALateRaceUnderTheContractOfTheJob` in `cmd/crashcut`.
