# A trace without events was unexplorable

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** the empty pair of its graph equalled the view's initial value, so no image was built.
- **Fix:** the first pair always builds one.
- **Test:** `TestSanitizedCheckerPassesTraceWithoutEvents`.
