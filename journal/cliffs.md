# Ordinary workloads that were slow or unexplorable

Figures are single runs in core-seconds, in one process, on a machine with a load of 40 to 220. A job of one execution is meant
unless it says otherwise. Most changes were measured in the groups shown, not alone.

## Problem
Each of the k versions of a sector cost O(k) three times: a search through the guard of the file's length, a restriction of that
guard, and a comparison with every update. Proving that zeros are legal took k conflicts that each propagated along whole chains,
and past the step budget left a class that was neither failed nor passed.

| after | 1,990 tiny appends | 250 synced rewrites | truncate cycle | growing rewrite, 512-byte sectors | 1,900 overwrites, `strict` |
| --- | --- | --- | --- | --- | --- |
| nothing | over 30 | over 30 | over 30 | over 30 | over 30 |
| reading by segment; searches that back off; bisection; cached restrictions; an index of matches | 0.6 | 14 | over 25 | over 25 | 3.7 |
| no decision diagrams for the unions of a long history | 0.3 | 3.3 | 8.5 without the total | 4.6 without the total | 2.1 |
| separators on one server, with chains weighed by their fan-out | | | total 2.9 | total 1.0 | |
| bisecting the hubs in the sparse form | | | total under 1 | total under 1 | |
| deciding the length before the bytes; relaxed searches that back off | | 4.5 | 5.5 | 2.2 | 2.3 |

The wrong guess was that only exploration was slow. With it fixed, the totals of two cases took over 10 s, because the pivot with
the most above and below it was a sector and not a truncate. Separators alone did not help the truncate cycle: the longest chain
left the truncates for a column.

## The causal contract
Three rounds over scratch tables branched on the liveness of each racing write: 2^64 runs for 64 ranks. The constraints are
dual-Horn where the calls on one value form an interval order, so the greatest fixed point decides, and it is a circuit of cached queries.

| | rounds | circuit |
| --- | --- | --- |
| 64 ranks overwrite and sync | 79% unexplorable | 0.3, all pass |
| 8 ranks share a header | over 190 | 1.4, fully counted |
| legal crashes that are undecided, against exhaustive search | 1,051 of 5.2 million | 198 of 3.8 million |
| violations that are undecided | 266 of 730,130 | 0 of 563,411 |

- With only the largest set as a proof, and with writes that a size covers counted as superseding it, 19,044 crashes were undecided.
- Blaming the value whose explanation cannot survive merged three orderings of a write-ahead log into one finding. That case has the
  damage `earlier call lost`.
- With the shared header, two of five executions are over the tally budget. Their formulas are twelve to fifteen times as large.
- Most generated shapes of 2,000 calls still take over 30 s under this contract, in the search for witnesses or in the solver.
  See shared-queries.md.

## Generated shapes
`go run ./bench/shapes DIR` found these in 120 seeds:

| cause | change | gain |
| --- | --- | --- |
| the superseders of each of k candidates, for each of k sizes | filter once; merge the live intervals of a rank | over 14 to 2.8 |
| constant bytes with a counter, compared singly with each update | skip bytes with the history of an earlier one | 11.7 to 0.4 |
| a hole that each step makes again | no diagrams for small unions of a long history | over 14 to 7.9 |
| assuming a formula expanded shared conjunctions as a tree | visit each once | over 5 GiB to under 1 |

Backing off the search for guards of every size was wrong: one missed proof that a sector ends at the size started the test for
residue, 6 to over 30. Unsolved: 665 synced truncates within one sector take over 30, and two shapes under `strict` take over 25.

## Scans and quorums
A check that counts valid pages or parses a file gives a deep formula, in which the pivot with the largest gain leaves unrelated residues.

| pivot | 32 of 64 pages | a JSON list of 64 records |
| --- | --- | --- |
| largest gain and separators | 5.3 | over 11 |
| earliest element | 1.7 | 1.6 |
| latest element | 11.2 | under 0.1 |
| the first two in turns (chosen) | 3.4 | 2.1 |
