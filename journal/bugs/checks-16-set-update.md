# `s.update(s)` passed in the lazy evaluator

Found by the independent test of the cluster at 0f8e7ff. The job ended with `audit failed`.

**Cause.** The lazy form did not treat its argument as being iterated.

**Fix.** It fails where the argument is the receiver and is not empty, as the stock interpreter does.

**Cost.** None.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `set_updated_with_itself`.
