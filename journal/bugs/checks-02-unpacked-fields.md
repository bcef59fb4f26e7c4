# Unpacked damaged data ended the job

Found by the independent test of the cluster at 0f8e7ff. `f(*text.split(","))` on a torn file gave ERROR and no finding.

**Cause.** Every error in the number or the keywords of arguments counted as a mistake in the script.

**Fix.** It counts only if no call with `*` or `**` can reach that function. Matching by line failed: the interpreter reports the line of
the `def`.

**Cost.** A real mistake in a call of such a function is now a finding.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `unpacked_fields`, `unpacked_keywords`.
