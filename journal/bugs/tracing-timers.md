# A save under `timeout 1` or `alarm(1)` counted as awaited

- **Found by:** the independent test of clients at 7e523be5.
- **Symptom:** a program that reports success after the timer has ended its save was `BOUNDED` or `PASSED`.
- **Cause:** a hold outlasted only the timeout arguments of blocking calls, and a timer of the held process did not keep its step from counting as awaited.
- **Fix:** the tracer keeps the expiry of `alarm`, `setitimer`, `timer_settime` and `timerfd_settime`. A pending timer of any process is a timeout, and a
  step of a process with one is not awaited.
- **Longer timeouts:** the limit of 30 s kept the housekeeping threads of runtimes from prolonging every trace. Those make no steps, so the last reruns now
  outlast any timer, and any timeout of a task with further steps, that fits into `--rerun-timeout`.
- **Rejected:** ending a wait early. Most runtimes read the clock and wait again, and the run would be none that has happened.
- **Cost:** such a program has further reruns, which last until its timers expire: up to `--rerun-timeout` in all.
  The independent test of the gate at a51e94e2 measured 260 s for five calls under `timeout 120`, against under 1 s at 76ef93c.
- **Test:** cases `tracing/timeout-command-counts-as-wait` and `tracing/long-timeout-counts-as-wait`.
