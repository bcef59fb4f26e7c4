# A pause in a wait with a timeout hid a missing wait

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** a program without its `wait` or `join` passed if it paused in `asyncio.sleep(1)` or `Event().wait(1)`.
- **Cause:** such a task counted as blocked, so the delayed exit or sync resumed at once.
- **Fix:** a wait with a timeout below 1.5 s counts as a pause. Pauses extend the other timeouts, by 3 s per recording in all, so that a periodic
  timer ends only this rule.
- **Rejected:** longer timeouts, and a parent's for the exit of its child. The delay would make a correct `subprocess.run(..., timeout=5)` expire.
- **Failed first:** a limit per call. The timers of Go's runtime then added 7 s to 40 syncs.
- **Cost:** up to 3 s per recording, which the coverage reports. A timeout below 1.5 s on another task's sync can now expire.
- **Still open:** longer pauses (`TestLongPauseInAWaitIsNoJoin`).
- **Test:** `TestPauseInAWaitWithATimeoutIsNoJoin`, `TestPauseOfAnotherCommandDoesNotOrderJob`; `TestShortTimeoutOfAParentDoesNotDelayAnExit` is the control.
