# A refused call in the arguments of `fail` failed the state

Found by the independent test of the cluster at 0f8e7ff. A correct `restart` ended with `audit failed`.

**Cause.** `evaluateFail` evaluated the arguments on one sample, although `io.attempt` can catch their errors.

**Fix.** Inside `io.attempt` the arguments are evaluated in all states. Only the message is sampled.

**Cost.** None.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `refused_call_in_fail`.
