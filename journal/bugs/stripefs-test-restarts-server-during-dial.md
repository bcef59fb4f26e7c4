# Three tests restarted a server while a rank was connecting

- **Found by:** intermittent failures of two tests, and the review of their fixes b8e0d463 and 2498ffcf.
- **Symptom:** the job ended with `ECONNREFUSED` before the call that the test is about. With those fixes, rank 0 waited forever if the dial of rank 1 failed.
- **Cause:** each rank connects to all servers at its start, without a retry, and rank 0 did not wait for rank 1 before it killed a server.
- **Fix:** `runConnectedRanks` begins with a gather, which ends if the other rank fails. The product's fix is in stripefs-restart-during-job-start.md.
  The cases `clean-restart-executes-request-twice` and `allgather-hides-lost-write-from-read` had the same race, and now wait for all ranks.
- **Test:** `TestRunningJobSavesAfterRestartOfEachServer`, `TestOnlyJobFromBeforeTheLossFailsToReadIt`, `TestRankOfEarlierJobIsRefusedAfterRecovery`. Their assertions are unchanged.
