# Queries that each part of a loop repeated

Figures are single runs of whole jobs with `-j 1`, in core-seconds, on a machine with a load of 25 to 70. sN is seed N of `bench/shapes`.

## Problem
None of the 14 `causal` shapes among seeds 0 to 119 finished in 25 s. One execution of s34 took 3 s to explore in one process, and over
31 s in parts. The predicate of a call depends on those of all later calls, so each part of the loop rebuilt most of the circuit.

## Changes
1. `Phase.SharesQueries` counts the queries of a loop as setup, and divides it only if the other work is three times as large.
2. A read set refers to the large sets that it includes. Copying them was a quarter of the exploration of s115 and s77, and is now 1 to 2%.
3. The possible values of a variable are cached per short list of assumptions. Each superseder of a sector had searched for them again.

They were measured only together.

| | before | after |
| --- | --- | --- |
| s34 | over 102 | 21 |
| s115 | over 103, 1.3 GiB | 41, 0.25 GiB |
| s106 with 4 ranks and 12 steps | 82 | 4.5 |
| s115 likewise | 19 | 5.0 |
| s98 likewise | 26 | 30 |
| `causal_shared_header` | 18 | 17 |
| 42 jobs of night 7103, with equal counts | 103 | 106 |

The cost is that the causal phase of an execution is usually one unit, which more workers do not shorten.

## What failed
- **No pruning of conditions over 16,384 literals in the outermost function** halved the exploration of s75, and finished none of five others.
- **Counting truncate cycles.** s47 rewrites and truncates four striped files 63 times, with a directory sync in each step. Its total has
  28,186 modules, too many for the dense form, and the sampled pivots fall on storage servers that the metadata journal still connects.
  Bisecting that journal first, with a cache of sparse components, took the total of one file from 2.9 to 1.2 s, and that of two from over
  20 to 6.3. Four still took over 20 s per execution, so it was not merged. The cache alone gained nothing, and compacting later gained 20 to 35%.

## Still over the limits of 20 s with default flags, and 60 s with others
- s47 is unfinished after 128 s, with default flags. The other 91 shapes under `commit` and `close` are within their limits.
- Under `strict`, s48, s70 and s73 of 14 are unfinished after 60 s.
- Under `causal`, only s34 and s115 of 14 are known to finish within 60 s. The time goes to unsatisfiability proofs over the whole circuit,
  in pruning and in the search for witnesses, and then to the tally. With only 4 ranks and 12 steps, s85 is unfinished after 100 s, and
  s94 exceeds the tally budget.
