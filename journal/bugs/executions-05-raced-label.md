# A label that only a race marks ended the job

Found by the independent test of the cluster at 0f8e7ff. A correct script gave ERROR.

**Cause.** An excused label still counted if the check asked for no marked one. A rank that only reads has no calls, and so was not counted
as a rank.

**Fix.** A label that a race may mark is never an error, and ranks are counted by their processes.

**Cost.** None.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `raced_label`, `raced_label_of_reading_rank`.
