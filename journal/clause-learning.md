# Clause learning behind the guard solver

The clause encoding described here was later replaced; see demand-driven-solver.md.

## Problem

The class engine asks the solver whether a branch is reachable, and whether a failing class is empty.
The first solver picks one operand of each disjunction and backtracks. That is fast on the generated
night, and 12,000 small random workloads found no wrong answer. It failed on *correct*
workloads, written for the purpose, in which one location has a long history:

| workload | calls |
| --- | --- |
| `rewrite`: truncate a file, write 13 bytes more than last time, `fsync`; 100 times | 306 |
| `rewrite-unsynced`: the same with 50 lengths and no `fsync` | 206 |
| `replace-unsynced`: create, write, rename over one name; 600 times | 1,806 |
| `move`: rename a file between two metadata servers, 600 times | 606 |
| `directory`: create a file, rename its directory away and back; 300 times | 906 |

Such a history gives disjunctions of hundreds of intervals on a few chains (the size attribute, the
chunk's size, one sector, the client). Proving that several of them have no common member repeats
the same conflict once per combination of operands. A branch that is not ruled out then costs runs,
and leaves a failing class that is empty but too hard to refute, so correct states became
unexplorable. In `rewrite`, 9,607 of 82,320 calls ended without an answer, on about 3,300 terms each.

## Options

- *Larger step budgets.* The last call already had 20 million steps, and spent 22 s on them.
- *Split on nodes instead of operands.* It suits few chains, but is exponential on the wide
  conjunctions of independent sectors that most workloads have. Not built.
- *A SAT library.* The budget must be logical, the graph's order is too large to hand over as
  clauses, and a witness needs a partial assignment. Not built.
- *Conflict-driven clause learning on the terms themselves* (chosen). Clauses hold on all
  down-closed sets, so they carry over between calls. The order is stated against the nearest node of
  up to 16 chains, and otherwise only when `persistence.Class` rejects an assignment.

The old search stays in front, because it needs no set-up and decides nearly every call.

## Results

CPU seconds for exploring and explaining, in process, on a heavily loaded machine; one run each.

| workload | search alone | with the prover | with the oracle's zero-tail query too |
| --- | --- | --- | --- |
| `rewrite` | over 60 s of wall time | 6.9 | 0.28 |
| `rewrite-unsynced` | 25.7, unexplorable | 0.68 | 0.23 |
| `replace-unsynced` | 46.0, unexplorable | 3.3 | |
| `move` | over 60 s of wall time | 2.4 | |
| `directory` | over 60 s of wall time | 1.2 | |
| 98 workloads of a generated night | 17.1 | | 17.0 |

Handing over after 20, 50, 200 and 2,000 steps gave totals of 23.0, 19.5, 17.8 and 23.9 s on seven such
workloads, so the limit is 200.

## Still weak

`rewrite` with 600 distinct lengths takes 19 s: a sector's values are the product of its lengths and
its contents, and each must be ruled out once. The prover has no restarts and no activity heuristic.
