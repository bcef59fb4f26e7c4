# The cost of scans and parsers

Times are core-seconds of recovery and the check of the first execution, in single runs on a loaded machine, where runs differ by up to a
factor of two. A word is one operand of a term in the guards of all failures. 5009-014 is a night's seed and job. The solver was replaced
during this work, so only the rows of "Changes" compare with one solver.

## Problem

A scan of n records leaves its loop at n+1 exits, and the condition of each repeated all earlier records. Every later operation on the
result forked n times on conditions of size n, and the guard of a failure had size n². The tally, the explanation and restarts paid for it again.
The lower bound is one word per sector that the check reads, and about 5 µs for reading it.

## Changes

Rows with several changes were not measured apart.

| change | workload | before | after |
| --- | --- | --- | --- |
| the exits form a decision list, unions follow Horner's scheme, and pure operations map the cases without a fork | 7108-023 | 1.6, 506,422 words | 0.6, 12,450 |
| a file that may be missing becomes a first exit | 3001-011; 5009-014 | 316,800; 79,501 words | 114,688; 12,416 |
| a loop runs once per version of the file that it slices, and a restart appends at the size without a fork | 7102-024 | over 12 | 5.3 |
| a second scan takes the tests of the first; its result is compared with a size without a fork; a jump drops excluded cases | 7102-024 | 5.3 | 0.6 |
| comparisons of long ranges are memoized in aligned blocks; `==` forks only on cases that may be equal | `rollback_journal`, 250 pages | 4.6, 783,043 words | 1.0, 359,735 |
| the same | `write_ahead_log`, 150 steps | 2.2 | 0.4 |
| `isdigit`, `int` and `max` take all cases of a field at once | the largest step in 200 lines of 9 KB | over 5 for 50 lines | 2.3 |
| `find` shares one search, and a search for zeros stops at the lost separator | 200 lines of 9 KB | 1.4 | 0.1 |
| a threshold of `strip` tests only the bytes next to it | 400 JSON lines of 100 bytes | 2.8 | 0.5 |
| `reversed` is lazy | 50 JSON lines of 9 KB | over 5 | 1.1 |
| each sector is compared with a preimage once | 2703-001 | 2.4 | 1.8 |
| JSON members in different variants of a sector are no duplicates | `json_slots`, 90 steps | 2.9 | 0.3 |
| an overlong line is split when its fields are used; a line inside one write is a stock string | a CSV file of 13,176 rows per rank | over 8 | 2.4 |
| lines before the first zero form a chain, which needs no search | an index of 229 lines, whole job | over 100 | 77 |
| the relaxed graph reads a sector with k appends in k runs, not k² | the same | 43, after other changes | 7.3 |

## What failed

- The append alone made 7102-256 go from 1.1 to over 8. The condition of the version, which has size n, stayed in the test of each record
  until the loop was unswitched.
- Omitting the file size from the condition of a byte that is not zero was dropped: it is wrong for a target that returns data beyond the size.
- A counter without simplification of its terms evaluated 400 short lines in 0.5 instead of over 5, but left 613,489 words. Neither job finished in 40 s.

## Open

- A parser that can accept a line which has lost its newline has n² pairs of a start and an end. With 200 unsynced lines of 9 KB,
  splitting each into fields, or `json.decode` of each, takes over 4; 50 lines take 0.4 to 2.8.
- Splitting 400 unsynced lines of 100 bytes into fields takes 1.5 to 3.8 if the parser does not first reject zeros.
- Counting the valid ones among 400 unsynced lines, without a `break`, needs a counter of size n².
- A JSON array of many strings that each span sectors has n² parses: 60 strings take 2.
- The CRC of a line whose characters span several sectors enumerates the replacements: 40 such lines take over 5.
