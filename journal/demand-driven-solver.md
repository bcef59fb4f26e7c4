# A solver that visits only what a query requires

Figures are single runs on a loaded machine (load 10 to 50), in user seconds of one process that explores and explains one execution.
Steps are deterministic; one takes 25 to 60 ns. Jobs are named by the seed and index of `bench/night`. This replaces the
encoding of clause-learning.md.

## Problem
A log of every query of 32 slow jobs and cases showed that those over 2,000 steps took nearly all of the solver's time:

| job | such queries | operands in the cone | steps per query |
| --- | --- | --- | --- |
| 7101-237, synced logs | 6,764 | 2,800 to 5,500 | 20,000 |
| 7102-256, its unsatisfiable ones | 398 | 198 | 17,800 |
| 7102-024, 328 unsynced records, first 12 s | 1,883 | 22,000 to 48,000 | 52,000 |

Each query evaluated its cone, copied it for bisection and encoded it as clauses. Propagation then ran upward through the terms of
all earlier queries, which is why 198 operands took 17,800 steps. Consecutive queries differ by one record of 10 to 150 literals,
so the roofline is some tens to hundreds of steps.

## Changes
1. **Clause learning on the terms.** A required conjunction requires all operands, and a disjunction one. Nothing propagates
   upward. `persistence.ExplainedClass` gives the reason for a node's value, so the order needs no clauses. Each condition of a
   path is a level that the next query keeps. Reasons go through the write or sync event: without that, one proof of 7104-151 took 154M steps.
2. **Windows.** Each term stores a node that it implies and one that it excludes. `Restrict`, `Reduce` and `ComputeResidual` became one
   substitution with an array as its cache.
3. **`Reduce` keeps nested conjunctions.** It had flattened each of k prefixes of a log.
4. **Deferral.** A formula that holds without losses is skipped while no node up to its last one is excluded.
5. **Restarts that alternate four heuristics.** No single one was safe; see below.
6. **Complement edges** and arrays in the decision diagrams.

| exploration, s (M steps) | before | 1 | before 2 | 2 | 3 alone, M steps | 4 alone, M steps |
| --- | --- | --- | --- | --- | --- | --- |
| 7101-237 | 9.6 (168) | 3.0 (28) | 2.3 (20) | 1.6 (14) | 12.4 to 12.3 | 1.0 to 2.8 |
| 7102-159 | over 12 | 2.5 (40) | 1.9 (28) | 0.6 (7.7) | | |
| 7102-024 | over 12 | | 5.8 (103) | 6.8 (104) | 106 to 74 | 8.7 to 8.6 |
| 7105-036 | over 12 | | 6.8 (112) | 5.6 (94) | 93 to 65 | 13.9 to 7.1 |
| 1201-064 | 2.8 (28) | 1.1 (9.9) | 0.6 (3.6) | 0.6 (3.2) | | |
| 2703-001 | 2.5 (5.6) | | 2.2 (4.8) | 2.2 (4.5) | | 4.5 to 2.9 |

The first column includes the cost of the query log. The lazy evaluator began to ask fewer questions before 2 and before 4, so only
neighboring figures compare. Change 3 also shrank the exported classes of 7102-024 from 523,000 words to 47,000. Change 6 took
`Simplify` over 21 jobs from 2.4 to 1.0 s. With everything, 7101-237 takes 1.0 s (2.8M), 7102-159 0.5 (0.9M) and 7102-024 0.6 (7.5M).

On an idle machine, in three alternating runs of `bench/stages`, change 1 alone took the exploration of 7101-237 from 3.5 s (2.9 to 3.7)
to 1.7 s (1.5 to 1.9). Two small changes followed: hashes in the index of conjunctions (6.8 to 5.8 s on one shape under `strict`), and no
second comparison of the literals of a nested conjunction (not measured alone).

| core-seconds in package `guard`, whole job, with the callers' changes | before | after |
| --- | --- | --- |
| 7102-024 | over 145 | 2.0 |
| 7105-036 | over 355 | 6.2 |
| 1201-064 | 17.4 | 1.4 |
| 2703-001 | 6.9 | 2.8 |
| 918-083; 3001-011 | 9.1; 9.5 | 3.9; 3.7 |
| 2702-032; 2701-023 | 1.2; 1.2 | 0.4; 0.7 |

| M steps for four captured queries | a | b | c | d |
| --- | --- | --- | --- | --- |
| undo one decision per conflict | 5.3 | 1.8 | 42 | 4.3 |
| backjump | 10.6 | 0.5 | over 60 | 1.7 |
| postpone goals without conflicts | 15.7 | over 60 | 50 | 2.6 |
| both | over 60 | 5.9 | 3.9 | 4.2 |
| all in turn (chosen) | 10.0 | 1.9 | 3.6 | 0.3 |

## What failed
- **Deleting bisection.** 250 synced rewrites take 1.4M steps per sector by clause learning, and 76,000 by bisection. Clause
  learning now goes first, with a budget that follows the cost of the latest bisection.
- **Moving the goals of a conflict to the front** took `two_slots_synced` from 16M steps to 42M.
- **A cache of eight models** saved 38% of the steps on one job of nine, 12% on another, and cost up to 11% on the rest. Deferral gives the same gain.
- **Wide conjunctions as trees with content-defined chunks** were slower on all long logs, 6.2 to 9.2 s on 7102-024.
- **Smaller budgets after futile pruning searches** finished no further shape under `causal`.
- **Dropping a learned clause after 48 idle visits instead of 512** saves about 14% of the time in guards on two parsers, and doubles one long proof.
- A wrong guess: unit propagation on required disjunctions changes exploration by only about 15%, in either direction, and by 40% for the
  worse on one log. It stays because some single proofs take a tenth of the steps with it.

## Still weak
- k intervals against k clauses take k² steps where no sync halves them. Explaining `strict_overwrite` rose from 0.2 to 0.9 s.
- `rewrite_synced` repeats one proof for each of 277 sectors, and is no faster (2.3 s before, 2.6 after).
- A location with k versions has a guard nested k deep, which each read evaluates. Of 12 generated shapes of 2,000 calls under `causal`,
  six still take over 12 s to explore, and one of 12 under `strict` as long with its explanation.
- Guards are now 2 to 14% of those jobs, apart from 41% of 7102-024. They are 4% of the quick suite and 0.2% of `deep_directories`.
