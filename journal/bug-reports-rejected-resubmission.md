# A batch passes after `submit` has rejected one of its scripts (open)

- **Found by:** the independent test of the fixes to reports, at a95fa1f.
- **Symptom:** `submit --detach` exits with 2 for a syntax error. A later `wait --batch` reports the earlier version of that script as passed.
- **Cause:** the client rejects the script before it contacts the cluster, so the batch has no record of it.
- **Not tried:** submitting it as a job that ends with an error. A replacement is matched by the script's check, which an invalid script lacks.
- **Test:** `TestBatchDoesNotPassAfterARejectedResubmission`, expected to fail.
