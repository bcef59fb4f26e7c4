# Three kinds of work loops passed for waits, and a bound covered a race that needs two reversals

- **Found by:** the independent tests of timeouts, as known issues at b8e0d463.
- **Symptom:** `PASSED` for a missing barrier after a loop whose work succeeds only once, that a counter ends after a success, or that waits for each item.
  `BOUNDED` for a `fail` whose timeout the rank tolerates only after two races are reversed.
- **Cause:**
  - A loop that makes all of its attempts counted as a wait if its last iteration changed nothing, whatever the earlier ones did.
  - Any loop with fewer attempts after an early result counted as a wait.
  - A later wait that got the result made up for a timeout, although the work after the first wait was lost.
  - The probes of a bounded search reversed only the races of the class, one at a time.
- **Fix:**
  - The result may not add changes of files to a loop that keeps reading.
  - If a loop works on with the result, a further probe lets its first attempt miss. A wait then needs one attempt more, and a work loop does not.
  - A timeout is tolerated if the rank waits no more often than after a success, and lacks a change of a file.
  - A probe that still has the error is searched for races that no probe has reversed yet. The probes repeat the changes in their recorded order, and
    one more delays a rank past the changes of all of its reads.
- **Cost:** a correct loop without `break` that keeps reading, and changes a file once it has the result, is now a finding, as on 76ef93c. Its text is that
  of the work loop. The bounded searches of the scripts in `testdata/errors` need about 15% more executions.
- **Test:** `work_loop_succeeds_once`, `work_loop_break_by_counter`, `work_loop_inner_retry`, `work_once_*`, `work_until_*`, `work_with_*` and `wait_rounds_*` in
  `TestScriptsHaveTheirRankErrors`; `TestBoundCoversAnErrorWhoseTimeoutIsToleratedOnlyAfterTwoReversals`.
- **Open:** work that stays in variables is [not compared](schedules-timeout-exemptions-were-too-wide.md). No probe reverses an earlier read with a change that would end the wait, although a later change can undo that one
  (`TestBoundCoversAnErrorAfterAReadOfATransientMarker`). Not tried.
