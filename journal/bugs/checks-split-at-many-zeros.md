# `split` at a page of zeros took 50 core-seconds for 672 states

- **Found by:** the independent test of checks at 3d193560. A regression of b2b2518a.
- **Symptom:** `split` or `count` with a separator of hundreds of zeros took 9 to 50 core-seconds, where 76ef93c took 1.
- **Cause:** in a hole, each of the first `len(separator)` occurrences excluded all earlier ones that overlap it. That took quadratic work, and left
  thousands of fields without a state.
- **Fix:** where the separator also occurs one position earlier, the scan takes it only if the previous separator ends there. Only the first occurrence of a run
  excludes others.
- **Test:** `TestSplitAtManyZerosHasBoundedWork`, `TestSplitAtManyZerosHasTheFailuresOfTheStockInterpreter`, and the exhaustive tests of package `lazy`.
