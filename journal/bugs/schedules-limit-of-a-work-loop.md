# A work loop, another errno and a successful recursion passed for timeouts

- **Found by:** the independent tests of schedules at 1f1312d6 and dda5e7df.
- **Symptom:** `PASSED` for a missing barrier after a loop that tests two flags, a transient flag or a stop flag, or that collects what it reads
  (`work-loop-with-a-flag-hides-a-missing-barrier`); for a `fail` on an unexpected error of a retried call (`another-errno-counts-as-a-timeout`); and
  for a race after a recursive retry that had succeeded (`successful-recursive-retry-excuses-a-later-race`). `FAILED` for waits in two stages.
- **Cause:** a work loop was recognized by signs that it need not have: no `break`, changes of files, a retry of each read, a new result at once. All
  refusals of a call were equal results. Each repeated round of a recursion stayed a timeout, however that recursion ended.
- **Fix:** a limit is a timeout only if the loop can end before it.
  - Two probes delay the rank before its first and before its last attempt. An attempt that misses adds to the attempts of a wait, which has the same
    stages left afterwards. So if the first probe avoids the error with no fewer attempts, and the second has equally many, the limit is the amount of
    work. The test counts iterations, so it does not depend on what the loop reads or on how its limit is written. If the first probe has the error,
    that schedule is a class without a later change, and is judged itself.
  - One exception keeps a poll that sets a flag and goes on reading: before a `fail`, the last iteration of the first probe changes nothing. A loop that
    overwrites its result in each iteration has the same calls as that poll in all schedules, so only liveness tells them apart.
  - If a recursion goes on after a repeated round, a probe with constant results must have the same error at no greater depth.
  - Refusals are compared by errno, and the probe for a hidden limit counts successful calls too.
- **Failed attempts:** the exception for a recursion passes one that sums its results in the return value.
- **Cost:** one execution per rank with an error after a timeout in a class, and a second if the loop does not end early. One more after a recursion that
  has gone on.
- **Test:** `work_*`, `flag_test_*`, `other_errno_*`, `lock_recursion_*`, `last_sample_*`, `retry_*` and `recursion_*` in `TestScriptsHaveTheirRankErrors`.
