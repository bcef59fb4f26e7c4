# One request for a baseline comparison occupied a coordinator for minutes

- **Found by:** the independent test of the cluster at b8e0d463.
- **Symptom:** the web page's comparison of two batches of 12,000 jobs took over 60 s, and continued after the client had gone.
- **Cause:** `matchJobs` compared all pairs of jobs for each criterion, and nothing tested the request's context.
- **Fix:** it groups the jobs by each criterion, with the former results on 200,000 random pairs of batches. The comparison tests the context before each finding.
- **Limit:** a finding whose job has no predecessor or many, or whose cause is gone, still takes one pass over the other batch.
- **Test:** `TestLargeBatchesAreComparedUntilTheContextEnds`.
