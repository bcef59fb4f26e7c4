# The search past a `fail` ran out of memory

Found by the independent test of the cluster at 0f8e7ff. `reversed(range(count))` ran on a count that the check had just rejected, and the
job was `incomplete`.

**Cause.** One call of a built-in function is one interpreter step, whatever its size.

**Fix.** In `check` and `restart`, a built-in function that traverses a range, and the repetition of a list literal, end with a logical
limit beyond 2^24 elements. A check without a guard thus has unexplorable states that name the line.

**Cost.** Such a call with more elements no longer runs. `extend`, `+=` and `*args` on a long range, and the repetition of a list in a
variable, are still unbounded.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `guarded_range`, `long_repetition`.
