# Operations that the manual lists as lazy had no verdict

- **Found by:** the independent test of checks at 76ef93c.
- **Symptom:** `UNKNOWN` or no verdict for the sum of two counters, a padded or signed CRC, `enumerate` of `elems()`, `split` at zeros, a bound of `None`, and
  `json.decode` after `strip` of a listing that `restart` has written.
- **Cause:** each fell back to an enumeration, or gave the solver a pigeonhole problem.
- **Fix:** a counter keeps its increments, and a sum pairs those that exclude each other (`counter_sum.go`). A numeral has a sign and constant leading digits. `elems()` has an entry
  per byte. A scan decides which overlapping separators count. `strip`, `partition` and slices keep the operand of `json.encode`.
- **Failed attempt:** one condition per overlapping separator exceeded the budget in a hole. They now repeat with the separator's length.
- **Open:** a difference of counters, or a sum of counters with different steps, still forks on each value.
- **Test:** the exhaustive tests of package `lazy`, `TestPaddedAndSignedNumeralsAreInverted`, `TestSumsOfCountersHaveTheFailuresOfTheStockInterpreter`; cases
  `checks/sum-of-two-counters-has-no-verdict`, `padded-or-signed-checksum-is-unknown`, `listed-text-operations-enumerate` and `strip-before-decode-of-a-written-listing`.
