# A checker with AddressSanitizer spun until its timeout

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** LeakSanitizer needs ptrace, which the observer holds.
- **Fix:** checkers get `LSAN_OPTIONS=detect_leaks=0`.
- **Test:** `TestSanitizedCheckerPassesTraceWithoutEvents`.
