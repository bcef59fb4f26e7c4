# A wrong read with the arguments of a check passed

- **Found by:** the independent test of changed builds at 7a74626a.
- **Symptom:** `PASSED`, or `audit failed` without a finding, for a build whose `ReadAll(offset, -1)` is too long, although the script's check makes that read.
- **Cause:** the lazy check reads sectors. Only the audit's sample of whole images called `ReadAll` with the check's arguments.
- **Test:** `builds/wrong-read-of-a-check-passes`.
