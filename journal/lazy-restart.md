# A lazy restart

All times are core-seconds, from single runs on a loaded 32-core machine.

## Problem

At 36b1068 `restart` ran in the stock interpreter on lazy disks, once per distinct result of every read, including those that a write
makes. Recreating one 2 MB file, or scanning two log partitions, exceeded the run budget.

## Options

| option | result |
| --- | --- |
| Let the real client write under guards | Not built. The client and the servers need concrete sizes and bytes, so a copy would decide its data. |
| One guarded cell per sector | Not built. Independent small writes to one sector multiply its variants, and an unaligned copy multiplies two cells. |
| An overlay of names and texts, which the evaluator of `check` fills | Chosen. A file is a list of spans, so a copy shares cells, and disjoint writes add. |

The overlay follows the documented calls, not the client's code. Whole images, witnesses and second traces run the stock interpreter on
the real client, so the audit notices a difference. It caught all 13 seeded faults, one per operation, each of which made every class pass.
States that the evaluator abandons run as before, and the overlay is bypassed there.

| workload | ranks | cost | with four times the ranks |
| --- | --- | --- | --- |
| segments of a partitioned log | 4 | 1.8 | 6.9 |
| a text log that is cut back to its checkpoint | 4 | 6.0 | 22.6 |
| incomplete time directories | 32 | 7.2 | 33.6 |
| two partitions | 2 | 1.0 | 3.7 |
| a checksummed newest file; a rewritten temporary file | 1 | 0.4; 0.5 | |

## What each change gained

Each row is the exploration and explanation of one execution, directly before and after the change.

| change | workload | before | after |
| --- | --- | --- | --- |
| the thresholds of a truncated size are prefixes of the scan, not unions of its exits | `log_truncation`, 4 ranks of 28 records | 4.8 | 3.9 |
| the condition of a truncate drops out if it would change nothing elsewhere | the same | 3.9 | 1.0 |
| a local variable loses the case that the flow excludes | 1 rank of 200 records | 20, abandoned | 2.1 |
| a guard omits what a later record's sync implies | 6 ranks of 114 records | 17.1 | 11.8 |
| a lost sector also excludes all that follows its sync | the same | 11.8 | 3.0 |
| a write of most of a file makes a version of it | `redo_replay`, 4.7 MB per rank | 16.2 | 0.3 |
| bisection at a sync where the median does not halve | `mirror_repair` | 1.0, unexplorable | 0.04 |
| `join` in linear time, and `holds` directly on the overlay | a rewritten CSV file | 12.1 | 2.7 |

## Wrong guesses

- A version for every possible offset of an append took `log_truncation` from 4.8 to 25. Each step of a scan forks once per version.
- A second version for a conditional truncate was slower than a guarded size: 5.0 against 3.9.
- A version for each offset at which a large copy resumes halved one workload (0.6 to 0.3), and took another from 13 to over 20.

## Open

- A copy that resumes at any of k offsets takes k² writes. Three files of 46 chunks had not finished after 60.
- `restart` is one task, so every shard repeats it, unless its ranks are [independent](rank-groups.md).
