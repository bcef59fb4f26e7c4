# A hung rerun discarded the executions of all other reruns

- **Found by:** the independent test of the tracer at 26bace06, as `hung-rerun-discards-all-findings`.
- **Symptom:** a hold made a thread fail, and the program then blocked. The verdict was `BOUNDED`, although an earlier rerun had recorded a failing schedule.
- **Cause:** the control run after the hung rerun had the same end time, which had passed. It failed at once, and `testOrderings` then kept only the baseline.
  The defect is old, but only the holds of reads and of `O_CREAT` make this program hang.
- **Fix:** the grace period of a run begins at the deadline or at its start, whichever is later. An error no longer discards executions: each is a run that has ended without an error, so its findings are valid.
- **Failed attempts:** none.
- **Cost:** one control run after the deadline. A hung rerun still uses up `--rerun-timeout`, and the coverage counts the calls that remain untested.
- **Test:** `TestControlRunSucceedsAfterAHungRerun`, `TestErrorOfTheRerunsRetainsEarlierExecutions`.
