# Code after a failed expectation ended the job

Found by the independent test of the cluster at 0f8e7ff. A `while` loop after `io.expect` ran on the rejected data, and the job gave ERROR.

**Cause.** Expectations, callbacks and divided iterations are separate tasks, and any task could record an error.

**Fix.** A task leaves such states to a sequential task, which runs the whole check in program order. Only it and `restart` record errors,
after the solver has shown that the state is feasible. Evaluating only the expectations of the same run was rejected: it misses callbacks
and earlier iterations.

**Cost.** A script with a real mistake evaluates its check once more before the error.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `expect_guards_loop`, `callback_guards_error`,
`iteration_guards_error`.
