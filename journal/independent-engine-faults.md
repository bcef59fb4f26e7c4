# Independently seeded engine faults

## Problem

The faults in `test/enginefaults` were known when the tests were written, so they do not measure what those miss. Twenty more were
written from the engine's code alone (model-labelled), and run at 859aebd. The goal was 19 detections.

## First sample

The existing tests detected 14. Each fault ran against the test packages nearest to it, and not against the whole suite.

| area | faults | detected |
| --- | --- | --- |
| exploration | a loop ignores its path; a shard drops the last key; an index over its budget becomes a template | the first two |
| templates | results numbered differently; another forcing event; other tested events | the first |
| lazy disk | a long read ignores truncates; a size inside a sector | both |
| guards | a template loses a sign; projection misses an earlier event | both |
| lazy values | overlapping separators; weights of a counter; a variable assigned in one branch of a loop | all |
| restarts | an extension shows old bytes; a rename replaces a full directory; members ignore marks | all |
| relaxed graph | a rename's destination is no conflict; an unordered sync forces a write | neither |
| counting | a cube ignores its negative literals; a sample's equations are dropped | the first |

The audit detected none of the three survivors in exploration and templates, on 60 jobs of a night and 12 readers. Whether they
change a verdict of those jobs was not measured. The audit cannot see an omitted execution. Each of the six survivors now has a test that fails with it.

## What it showed

The tests of the relaxed graph wrote at most three bytes at a time. Longer and overlapping writes showed two real false passes; see
`relaxed-graph.md`.

Reads of one server order the marks of their ranks, so a check of that order could pass falsely in a phase without disk calls. Such a
workload now has a relaxed graph, and a dictated schedule holds a rank at its first mark beyond the cut, not only at its next change or
sync. The two rank orders would add executions to passing jobs, so they are recorded only where no complete graph exists.

In seed 77120146 of `TestCausalOracleMatchesSurvivorSearch` the naive reference was wrong, and the oracle right. A rename was lost although
it happened before a surviving `create`. The reference required a name for a file only if its creation was among the survivors, and that
creation raced with the rename. Any durable placement now requires one, as `docs/verdicts.md` says.

## Second sample

37 candidates, each one changed expression, were written from the engine's code at b84132e before any test was read (model-labelled).
25 gave a wrong verdict or count on one of 113 scripts, or a class that a whole image contradicted. The other 12 were discarded, which
does not prove them equivalent. The first confirmed ones of each area made the 20; 14 are in files added since 2c58cf3.

**At the first try, tests and audit together detected 17; the goal was 19.** Tests detected 13, and the audit alone four more. A fault
ran against its nearest test packages. The three survivors also ran against `sdk/check`, `test/scale`, `test/differential`,
`test/conformance` and `test/reference`. The audit column is for the confirming scripts, with one execution.

| area | fault | test | audit |
| --- | --- | --- | --- |
| lazy values | the key of a memoized comparison omits the length | no | yes |
| | `isdigit` ignores the last byte | yes | yes |
| | the result of `or` counts as a new container, so a dependent loop is sliced | yes | yes |
| | adjacent exits merge although their conditions differ | yes | yes |
| checksums | subjects with the same first span and number of spans are shared | no | yes |
| | two lazy checksums are compared without their formats | no | yes |
| | a preimage that is computed after a comparison starts no second pass | **no** | **no** |
| guards | an undecided pivot selects one half of a context | yes | yes |
| | the window of a disjunction omits its last operand | yes | on 18 of 20 scripts |
| exploration | the slices of a loop omit the remainder of the division | **no** | **no** |
| | merged classes of paths keep only the second guard | yes | yes |
| | a part skips one effect too many | yes | no |
| lazy disk | a truncate at the start of a sector does not zero it | yes | yes |
| | a repeated value is removed although it can persist first | no | yes |
| | the second size of a file is never a descent | yes | yes |
| second crashes | a task may read a lower rank's paths and stay independent | yes | yes |
| | a group holds the indexes of its ranks instead of their numbers | **no** | **no** |
| counting | a level with unequal weights is separable | yes | no |
| | elimination ignores a lower bound of 1 | yes | no |
| | an upper bound selects the neighboring cached transition | yes | no |

Each survivor prints PASSED for a broken script under default options. Of the five confirmed faults outside the 20, the audit detected
four. The fifth, in which `0xffffffff` is no CRC residue, survived the same packages and is a false pass too.

| gap | now detected by |
| --- | --- |
| no failure was in an item that an uneven division omits | `TestPartsEvaluateEveryItemOfALoop`: each item fails alone in some crash |
| no bug was in a later group of ranks | `TestSearchFindsAMissingSyncInEachGroupOfRanks` |
| a late preimage and the inverted residue, beyond 14 sectors | `TestChecksumOfOneMixtureSelectsExactlyThatMixture` |
| keys of caches; formats of two lazy checksums | pairs of comparisons that differ in one parameter, against the stock interpreter |
| equal consecutive values in a long history | `repeated_values.star`: all sequences of three changes. With 512-byte sectors it missed the fault |
| the first counting fault reported a negative number of failed states | the tally requires descending remainders; that ends three of its four jobs |

These tests were written with the faults known, so they are no new measurement. The audit still misses a failure of one state among a
million, and a large count that is wrong but not negative. It does not repeat the search of second crashes.
