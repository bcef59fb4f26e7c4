# `mkdir PATH does not fail` accepted a bug after a failed read

- **Found by:** the independent test of the gate at a51e94e2.
- **Symptom:** a handler of a failed `read_file` emptied a file, and the job was `ACCEPTED`.
- **Cause:** the rule named the first failed call after the fault, which was a `mkdir` with its ordinary `EEXIST`.
- **Fix:** a call on a name gets the rule only if the fault happens in that call. `write` and `fsync` can report an earlier fault, and keep theirs unless their file was removed.
  Any other execution has the assumptions `none`.
- **Test:** `reports/fault-rule-accepts-a-failed-read`.
