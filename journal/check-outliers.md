# Cliffs of an independently written night

A night from another generator had three kinds of checks whose cost grew much faster than their input. They looked like slow
recordings and shards, because the selection and every execution evaluate the check. All causes were in the lazy evaluator.
The figures are core-seconds of `bench/counting`, from single runs on a loaded machine.

| job | cause | change | before | after |
|---|---|---|---|---|
| queue 111, 051 | `len(a) + len(b) + len(c) == n` over renamed files is a pigeonhole problem | `moved_names.go` | 28, 73 | 1.3, 1.7 |
| superblock 262, 126 | a linked list with n possible heads took n²/2 node visits | `pointer_loop.go`, `pure_call.go`, unpacking tuples directly | 15, 26 | 3.0, 7.1 |
| rotation 229, 044 | a comprehension concatenated the lines of all 19 files of one path, and each index counted them | one list per file | 17, 5.5 | 4.2, 2.5 |

The three changes of the second row were measured only together.

**Counts.** Replacing conditions x and y by their disjunction and conjunction preserves how many hold. If the solver proves one of
those constant, one condition remains. Equal names and equal inodes propose the pairs. Exclusion alone is no criterion: the first task being
pending also excludes the second being done. A difference counts the complements. The queue jobs now have fewer executions and so
other totals: the proof on the relaxed graph used to exceed the solver's budget, which retained redundant executions.

**Linked lists.** After one ordinary iteration shows the direction, only the states that are furthest behind run the next one. The others wait,
which no state can observe. A successor that is not already pending ends this mode. Memoizing calls cannot replace it, because the body is usually inline.

**Not solved.** A count by `count += 1` over several listings takes 7.7 for job 111. A linked list that a `for` loop with `break` follows takes 9.4 for job 262.

## Other findings

- `size_1000_mib` rose from 21 to 32 because it now has four executions. Its writes exceed one transfer and so set several sizes, which the relaxed
  graph lacks. Omitting those executions was unsound.
- A build with cgo, the default of `go build`, cannot set the timer slack. `checkpoint_2000` takes 39 with it and 22 without, and `deep_directories` 34 and 24. `make` disables
  cgo. Most of the rest is recording: 10 to 12 with server processes, and 6 to 9 for the selection.
- Thirty jobs of the night have a flat profile: allocation 17%, page faults 11%, opening a trace in a target 8%, and generating patterns 2%, which overlap.
  Patterns reach 10% of a large job. They are still generated eagerly.
- SHA-256 hashed the version that has lost all data before the written one. Reversing that cut hashing from 21% to 11% of resume 160.
