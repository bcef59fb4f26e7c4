# After a restore with omitted blobs, a resubmission found the damaged job

- **Found by:** the independent test of backups and administration at 76ef93c.
- **Symptom:** the command that `cluster restore` advises made no job in a batch, and gave no witness.
- **Cause:** an equal submission always returned the existing job.
- **Fix:** the leader tests the blobs of a final job that a submission finds. If no node has one, a new job takes its entry.
- **Test:** case `operations/resubmitted-batch-keeps-job-with-omitted-blobs`.
