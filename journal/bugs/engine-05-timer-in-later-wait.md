# A timer fires only during the first wait of a request

Found by the independent test of the engine at 298be44.

- **Showed:** a server whose periodic task empties the log during a commit's second sync passed.
- **Cause:** timers fired early only after the first step of a request.
- **Fix:** for each later wait of the longest request, one execution fires the timers only there.
- **Cost:** those executions, in builds with timers and waits.
- **Test:** `TestTimerFiresBeforeAndDuringEachConcurrentSync` in `sdk/record`.
