# A branch that a loop enables is raced only with its first iteration

Found by the independent test of the core at 96954ca.

- **Showed:** a rank that replaces a file by two renames, once another has finished a step, passed, although the next step can find no file. So did three similar programs.
- **Cause:** a class of conflicts was raced in its first instance, which here must precede the branch. The conflicts of a branch were not followed through the loop either.
- **Fix:** the last iterations on the same object are raced too. A branch follows each loop that its rank has not followed yet.
- **On the way:** following every conflict of every branch judged 573 races instead of 51 for a correct reader of 100 steps.
- **Cost:** that reader needs 510 recordings instead of 227, and 83 judged races, which is a quarter of the run budget. Night jobs have no conflicts.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/branch_of_later_iteration` in `cmd/crashcut`.
