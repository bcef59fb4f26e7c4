# A checker's own CPU limit counted as a machine fault

- **Found by:** the independent test of the fixes for traced programs. A regression from the detection of signals from outside.
- **Symptom:** `(ulimit -t 1; reader) || exit 1` gave no verdict.
- **Cause:** each SIGXCPU, and each SIGKILL without a `kill`, counted as a fault.
- **Fix:** the observer tracks the checker's `RLIMIT_CPU`. Those signals are no fault in a process that has used half of its limit.
- **Test:** `TestOwnCPULimitKeepsTheVerdict`.
