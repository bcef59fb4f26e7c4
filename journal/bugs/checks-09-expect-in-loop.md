# A loop dropped failures of `io.expect` after `restart`

Found by the independent test of the cluster at 0f8e7ff. The classes passed states that failed as whole images.

**Cause.** `mergeFailures` replaced the failures of an iteration by the states that had left the flow. An expectation on a written file
leaves none.

**Fix.** Such a failure is marked, and is never merged.

**Cost.** None.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `expect_in_loop_after_restart`.
