# A checker's group kill hid a later kill from outside

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** after `timeout -s KILL`, a child that the machine killed gave a finding.
- **Cause:** a SIGKILL to a group or a pidfd excused that signal in all processes of the run.
- **Fix:** the observer resolves the targets at the call.
- **Still open:** an I/O error in a run with over 4,096 reads (`TestReadErrorAfterManyReadsGivesNoVerdict`). Observing each read of a failing run
  could exceed its timeout; it was not tried.
- **Test:** `TestSignalFromOutsideToAChildGivesNoVerdict`.
