# A pause in a wait with a timeout hides a missing wait

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** a program without its `wait` or `join` passes if it pauses in `asyncio.sleep(1)` or `Event().wait(1)`.
- **Cause:** such a task counts as blocked, so the delayed exit or sync resumes at once.
- **Tried and undone:** in 0260681, a wait with a timeout below 1.5 s counted as a pause, for 3 s per recording. That found all five programs.
  The independent test at ca85930 showed that a timer's flush then preceded a sync and hid a missing `flush`. `future.result(timeout=1)` always expired, and
  a worker with an idle timeout left its queue early, which hung the program. A pause in the first samples also used up the 3 s.
- **Rejected:** the rule for exits alone. It finds two of the five, but can end a pipeline stage's timed wait for the end of its input.
- **Still open:** no call shows whether a timed wait is for the delayed task (`TestPauseInAWaitIsNoJoin`).
- **Test of the undoing:** `TestSyncDoesNotWaitForATimer`.
