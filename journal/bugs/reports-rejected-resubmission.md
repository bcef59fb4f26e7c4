# A batch passed after `submit` had rejected one of its scripts

- **Found by:** the independent test of the fixes to reports, at a95fa1f.
- **Symptom:** `submit --detach` exited with 2 for a syntax error. A later `wait --batch` reported the earlier version of that script as passed.
- **Cause:** a batch had no record of an input without a job. The same held for a refused input, and for those that an interrupted or killed `submit` had not reached.
- **Fix:** `submit --batch` first commits the name, path, seed, models and sector size of each input. The command's job for that input removes the declaration,
  and so does a later command's, also from a moved checkout. A report of the batch names the remaining ones, and exits with at least 3.
- **Rejected:** to send the failures afterwards, which a killed command cannot. To submit a job that ends with an error, which overload would refuse too.
- **Cost:** ledger version 8, and one more commit per `submit --batch`: 69 ms instead of 61 ms for one detached script on a loaded machine. An interrupted
  repetition of a passed batch must be finished. A rejected input that is then deleted stays in its batch, as a failed one does.
  Without a reachable cluster, an invalid script gives status 5 instead of 2.
- **Failed first:** the independent test of this fix declared a million inputs, which took 500 MB on each coordinator. Declaring only some let the batch pass without the others, so over 50,000 are refused
  (`TestDeclarationsOfOneCommandAreBounded`). A module with a syntax error counted as an input, and stayed declared after its correction.
  It now counts as a module (`TestBatchPassesAfterTheCorrectionOfAModule`), unless a line defines `run` (`batches/loaded-workload`). The README lists that test's other finds.
- **Open:** a missing file is not declared, and a declaration has no contract, because a misspelling of either would block the batch for good.
  `status` and the web page list only jobs.
- **Tests:** `TestBatchDoesNotPassAfterARejectedResubmission`, ledger/declarations_test.go, and `TestBatchDoesNotPassAfterARejectionUnderAnotherContract`,
  which is expected to fail.
