# Differential testing

## Problem

The class engine proves verdicts for 10^3000 states through guards, a solver and a projection that
drops the cut. An error in any of them is a silent wrong pass, and equal counts would not show two
errors that cancel. Every state needs a verdict from something too simple to be wrong.

## Design

`test/reference` shares only the trace types and the concrete task runner with the engines. Its
orderings are a predicate on two micro-operations, its cuts are a list, and its disk is a map. It
gives the expected state count of all 200 small vectors. Its one optimization is that cuts which
answer all of a run's questions alike share that run: there are 59 cuts per state.

A correct stripefs never fails, so comparisons on it alone would only test passes. Failing states
come from four sources: random `check` functions, the stricter contracts, faults injected into the
trace or into recovery, and mutant builds. Faults are the useful one, because they need no build. 38%
of the compared states fail.

The engines and the reference run the same oracle, so the oracle has its own naive twin, which tries
every order of the calls on each byte, size and name.

The reference fits about 400 states, which is 2 to 9 calls; 38% of the draws are too large, trivial or
made invalid by a race, and are redrawn. Longer workloads get two weaker tests: the unmodified build
must have no finding, and the engines must agree on sampled states.

## What it found

| finding | found by | rate |
| --- | --- | --- |
| false alarm: a file that returns to its name through racing renames could not be replaced | no finding on longer workloads | 5 in 8,666 |
| false failure: phases judged the tables of a walk that had run out of budget | the reference, with a run budget of 4 | 1 in 100,000 |
| `causal` missed a lost creation before a synced write | the search over survivors | 1.3% of the causal violations |
| the solver ran for minutes on some 40-call workloads | sampled states; see [clause learning](clause-learning.md) | it stalled a run of 30,000 |
| the `btrfs` model had changed, and the reference had not | the state count | 1 in 2,500 |

The first run of 100,000 workloads had that one disagreement. The second, after the fix, had none.
No wrong pass was found, apart from those of `causal`, which the [oracle](oracle.md) no longer has.

The wrong guess was that the exhaustive test would find the most. The cheap test on longer workloads
found the first false alarm within about 100 seeds of its first long run, and the exhaustive one never drew it.

## Does the test detect bugs?

Thirteen one-line bugs were seeded, one at a time: seven in the oracle, four in the lazy disk and the
scratch tables, and two in the persistence model. The first 200 workloads caught eleven. A missing
test for data beyond the size needed 343 workloads, and a rename that counted as durable after one of
its two directory syncs needed 494.

Random workloads are a poor way to find a given mutant: in 20 of 66 mutant builds, 50 to 300 of them
reached no failing state of the file system or the library. `test/mutants/` has directed workloads for that.

## Weak points

- The naive snapshot first used the client's long reads, so mutants of those reads broke the test
  instead of the product. It reads by page now, and does not model `wrong read result`.
- The rules of `ext4-writeback`, `btrfs` and `posix` come from `docs/models.md`, written after reading
  the model's code. They are less independent than the other three.
- If a broken build lets a directory cycle reach the root, stripefs's recovery walks it until the
  round limit. One 40-call workload took 72 s for that.

## Mixtures in a sector under `causal`

The survivor search disagreed with the `causal` oracle on seed 500,548. There the write of "110" persisted and an
earlier truncate did not. The search explained "110" byte by byte from the earlier "111" and "010". No disk produces
that, because a sector persists as a whole, so the oracle was right. Accepting either verdict in such cases would have
been a weaker test. The search now requires one surviving call for each range that equals a started write.

The exact search raised the mirror question: stale bytes that *later* writes spell, such as a counter that still reads
"10" after "11" and "20". A directed script showed that the oracle passed it: 1 failed state of 8, where other digits
gave 2. The oracle is fixed, and all three scripts are in `TestCausalOracleDoesNotMixWritesInASector`. 3,000 fresh seeds
before that fix did not draw the case, and 2,000 after it agree too.

`commit` still judges single bytes, as its contract says. Ranges are cut at the ends of all writes, so a mixture across
two ranges of one sector is still accepted under `causal`, although no disk produces it.

## Scripts written from the public page alone

119 odd but legal scripts, each with a predicted verdict or none, ran through both engines: names that are not UTF-8,
sparse files of 4 GiB, `for_each` items that differ only in type, closures and loaded functions of one name, polling
between ranks, nested checkpoint directories. 50 of them also ran under three other models and three other contracts.
300 generated saves of up to 16 ranks, with sliced and repeated patterns, had one seeded mistake or none. They were also
compared with commit `496d56e`. No verdict was wrong. The predictions that failed were the script author's:

- A `rename` between directories is often durable on return, so omitting its `fsync_dir` passes.
- Two ranks each create a file and sync the directory. One rank's sync could precede the other's creation, but none of 60
  seeds recorded that schedule, because latencies differ by less than a round trip of calls. With one rank delayed, it fails.
