# A save under `timeout 1` or `alarm(1)` counted as awaited

- **Found by:** the independent test of clients at 7e523be5.
- **Symptom:** a program that reports success after the timer has ended its save was `BOUNDED` or `PASSED`.
- **Cause:** a hold outlasted only the timeout arguments of blocking calls, and a timer of the held process did not keep its step from counting as awaited.
- **Fix:** the tracer keeps the expiry of `alarm`, `setitimer`, `timer_settime` and `timerfd_settime`. A pending timer of any process is a timeout, and a
  step of a process with one is not awaited.
- **Cost:** such a program has further reruns, which last until its timers expire.
- **Test:** case `tracing/timeout-command-counts-as-wait`.
