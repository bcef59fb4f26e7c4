# The final counts of a job with an error depended on timing

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** ten runs of one script with a mistake in `restart` had two different totals.
- **Cause:** the first error ended the job with whatever the other units had committed.
- **Fix:** an error cancels only the joins that wait for its unit, as in the test of a fix. The job ends when the other units have, with the least
  error. The result carries that rule, so stored logs keep their effect. A disagreement and an error of a suite still end the job at once, and their
  counts can differ.
- **Cost:** a job with an error takes up to the time of the job without it.
- **Test:** case `cluster/error-job-counts-depend-on-timing`, `TestReportOfAJobWithErrorsDoesNotDependOnTheOrder`.
