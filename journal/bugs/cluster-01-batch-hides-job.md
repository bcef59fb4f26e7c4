# A batch hides a failing job

Found by the independent test of the cluster, of the commands and of the operations at 0f8e7ff.

- **Showed:** `wait --batch` exited with 0 after a sibling with the same check was edited, after a queued job ran, or after the failing job
  expired. A default that was spelled out prevented a replacement, and `continue --batch` revived replaced jobs.
- **Cause:** the current job was derived at read time from sessions, raw flags, a hash that arrived with the first unit, and the retained jobs.
- **Fix:** a submission stores `ReplacedBy`, and renews an existing job. The client sends resolved settings and the hash of the check.
  The check decides only if no current job has the path. A current job that has not passed expires only with its whole batch.
  Commands and snapshots of version 3 still derive their replacements, and the client also sends the former hash of the flags to match those jobs.
- **Rejected:** expiring only whole batches, under which a long-lived batch name fills the ledger with passing jobs.
- **Cost:** `submit --batch` parses each script once more. A failing script that was deleted fails its batch while that name is in use.
  So does a failing job of 0a65bac, which nothing can replace.
- **Test:** `batch_test.go` of the ledger, `TestReplacementDependsOnNeitherSpellingNorTiming` and `TestBatchesOfEarlierReleasesOpenAndDoNotPass`.
  `TestOnlyTheSameInputReplacesAJob` keeps its expectations, and now submits the check as the client does.
