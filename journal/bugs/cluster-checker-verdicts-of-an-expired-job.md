# A new job took the checker verdicts of an expired one

Found by the independent test of the cluster at bccd09f.

- **Showed:** a job with a checker expired, a program that the checker calls was updated, and the same trace was submitted to the same batch.
  The job passed although `check` failed, or ended with a failed audit. A restore had the same effect.
- **Cause:** the workers' shared table was salted with the job ID. In a batch that ID depends only on the submission, so the new job had it too.
- **Fix:** a grant has the session and the time of the job's creation, and the salt includes them. The session is random, so a wrong clock does not matter.
- **Cost:** one optional field in a grant. Nothing stored changes.
- **Test:** `TestJobSharesNoTableEntryWithAnExpiredJobOfItsID`.
