# A misspelled label that only a second crash asks for passed

The independent test of the core at 0f8e7ff reproduced the lead: a broken `restart` passed, because `check` asked for `io.reached("reqested")`.

- Cause: the target validated the check only after first crashes.
- Fix: it also does after each request of the life cycle, except in the test of a fix.
- Cost: one optional field of that request.
- Test: `TestLabelThatOnlyASecondCrashAsksForIsValidated`.
