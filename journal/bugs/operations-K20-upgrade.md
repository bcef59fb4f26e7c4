# A job that spans an upgrade passes, or lists a cause twice

Found by the fault test, and the independent test of the operations at 0f8e7ff.

- **Showed:** the earlier engine finished the job with `PASSED`. One cause had the IDs of both releases.
- **Cause:** the older engine was only a coverage entry, which only some units added. Findings merged by ID alone.
- **Fix:** the engine version is 5. The leader marks each result of a job that an earlier engine submitted, and a marked job is `UNKNOWN`
  unless it fails. It is no evidence of a fix. Queries merge a finding into the stored one that has its former ID.
- **Rejected:** restarting such jobs, which lowers their counts; renaming at the commit, where a partial count has no former ID.
- **Cost:** these jobs must be submitted again, also those with only a checker. Their `files` are the union of both releases.
  Reports that were complete before the upgrade keep their verdicts.
- **Open:** to drop the earlier release's `files` would retract what a client has read, and to drop the present one's would omit damaged files.
  `TestJobThatSpansAnUpgradeListsTheFilesOfThePresentRelease` is expected to fail.
- **Test:** `TestBatchesOfEarlierReleasesOpenAndDoNotPass` and `TestCauseThatSpansAnUpgradeIsListedOnce`.
