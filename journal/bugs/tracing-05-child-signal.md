# SIGCHLD and ECHILD ordered nothing

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a parent that waits for the signal, or ignores it and calls `wait`, got a finding.
- **Cause:** the parser dropped both.
- **Fix:** ECHILD, `sigtimedwait`, a read of a signalfd and the delivery to a handler follow the child. strace also prints signals without a
  handler, so `rt_sigaction` is traced. Go's one handler for all signals does not count.
- **Test:** `TestSynchronizationOrdersProcesses`: `ignored-child`, `child-handler`, `child-signal`.
