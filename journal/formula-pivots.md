# Pivots for checks that count pages

A check that requires 32 of 64 unsynced pages did not finish in 177 core-seconds. Its count needed several slices of work, and
each split into units lost the cache that keeps such a count polynomial.

Core-seconds of `check --executions 1`, single runs on a loaded machine:

| pivot of a deep term | in one unit, with 40 times the slice | with the default slice |
| --- | --- | --- |
| its earliest element | 4.5 | stopped after 25 s of wall time |
| its innermost literal | 10.8 | stopped at 30 |
| its outermost literal | 0.7 | 0.7 |
| the first and the third in turns (chosen) | | 0.8 |

The outermost literal alone also counts 96 pages, in 2.9, where the chosen rule was stopped at 12. But it exceeds the budget on a
quorum of 48 independent nodes, and so does the literal of the term with the largest support. On 24 other broken readers the
earliest element and the chosen rule cost the same. A count that outgrows its first slice still loses its cache.
