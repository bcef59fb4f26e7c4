# A lack of workers made the partial counts of a job with an error final

- **Found by:** the independent test of the cluster at 1c6f4ab2, by reading.
- **Symptom:** a job with a postponed error that then lacked workers ended in `error` with partial counts, and could not be resumed.
- **Cause:** every abandonment of a unit reported the postponed error.
- **Fix:** after losses, faults or an absence of workers the job is `incomplete`, and ends in `error` once it is resumed and its units have ended.
- **Not changed:** after three failures of the unit itself the job ends in `error`, as in `check`. On a cluster its counts can then differ between runs.
- **Cost:** the command `Abandon` has one more field, which has no effect before engine 7.
- **Test:** `TestJobWithAPostponedErrorIsResumableAfterAnAbsenceOfWorkers`.
