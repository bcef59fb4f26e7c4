# A wrong read with the arguments of a check passed

- **Found by:** the independent test of changed builds at 7a74626a.
- **Symptom:** `PASSED`, or `audit failed` without a finding, for a build whose `ReadAll(offset, -1)` is too long, although the script's check makes that read.
- **Cause:** the lazy check reads sectors. Only the audit's sample of whole images called `ReadAll` with the check's arguments.
- **Fix:** each `read_file` of a check also asks `View.QueryWrongRead`. Where the file is at one of the oracle's read probes, so that the call has one result, the query
  makes it with the check's arguments, and compares it with the sectors as a whole image does. The lazy evaluator leaves the states with a difference to the stock
  interpreter, which reports them. The query adds no condition for a correct build, and a limit only ends the query.
- **Failed attempt:** the query also ran for the reads of `restart`, whose phase must not depend on the cut. `View.ProbesReads` confines it to the check.
- **What remains:** a read that is wrong only in a torn file, or in one that `restart` has changed, is still tested only on whole images. So is the listing of a
  directory without an `fsync_dir` (`builds/wrong-listing-of-a-check-has-no-finding`): it has no probe, and one result per subset of its unsynced names. No fix was tried.
- **Test:** `builds/wrong-read-of-a-check-passes`.
- **Cost:** 66 core-seconds against 64 for 20 jobs of `night generate --coordinated --seed 99301`, with equal verdicts and counts. A check of 1,500 separate reads of one log takes 10 against 7.
