# A misspelled label passed

Found by the independent test of the cluster at 0f8e7ff. With `io.expect` on a file that `restart` writes, the job passed and did not name
the label.

**Cause.** Any failure withdrew the error, also one whose class is empty.

**Fix.** The target withdraws it only for a failing class that the solver satisfies.

**Cost.** A unit without such a class explores the whole execution once, as a passing one did.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `misspelled_label_after_restart`.
