# A finding of `--faults` could not be accepted

- **Found by:** the independent test of usage at 76ef93c (`fault-finding-cannot-be-accepted`).
- **Symptom:** `accept` printed no rule for an ignored error of `fsync`, so its job could never pass.
- **Cause:** no ordering excludes a failed call.
- **Fix:** the rule `fsync /a does not fail` excludes each execution in which that call is the first to fail. The screening counted later executions with the
  same finding ID as repetitions, which would have lost the rules of other paths, so it now compares the assumptions too.
  The gate does not use these rules for `known`, because they cover a new bug in the same handler.
- **Limit:** a finding below the application, or after the kill of a rank, still has the assumptions `none`.
- **Cost:** one full evaluation for each failing call and path of a finding, instead of one for each finding.
- **Test:** the case, also with two files at one line.
