# A timer without work in the first execution never fires early

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a server whose commit skips the sync after a flush passed.
- **Cause:** only a timer with an effect in the first execution counted as background work.
- **Fix:** every timer does.
- **Test:** `TestTimerWithoutEffectInFirstExecutionFiresEarly` in `sdk/record`.
