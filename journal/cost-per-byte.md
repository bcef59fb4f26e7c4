# Cost per byte and per unit, without extents

All figures are from a loaded machine, where equal runs differed by up to 30%. They are single runs unless a range is given.

## Problem

Scaling writes down had suggested that extents, which are runs of like sectors in the graph, the guards and the images, would halve the
cost of a night. Real data and long histories of one name were slow too.

## Extents: not built

Sector templates have taken most of that gain.

| share of all samples | 50 scripts of seed 7105, with recording | 15 large traces |
| --- | --- | --- |
| the contract's exploration of sectors | 2.8% | 9.7% |
| building graphs in targets | 1.9% | 5.8% |
| generating and decompressing data when a target opens a trace | 1.5% | 6.4% |

Extents would not remove the first row: each sector still has to run through the client, for the reason in `sector-templates.md`.
In the first executions of seed 2702 and those 15 traces, 1,410,000 elements followed a template. About 70,000 did not, and took 2.7 of 39 s,
so templates across calls were not built either. Node indexes are also stored in witnesses and unfinished jobs.

Generating data on demand would remove most of the third row from units that read little. Oracles read `Call.Data` as plain slices, so it
needs page faults that the process handles, or another API.

## What each change gains

| change | input | before | after |
| --- | --- | --- | --- |
| a slice with a step allocates once | exploration and audit of two `--real-data` traces, three alternating runs | 4.4 to 5.9 s | 1.8 to 2.6 s |
| a check's expected data shares the trace's literals, and it retains 16 MiB of other patterns | largest process of `check`, four such traces | 1,018, 561, 364 and 293 MiB | 538, 378, 221 and 224 MiB |
| the halves of a context that many paths intersect, with one search for all random paths | exploration of `x10_status_unsynced` | 12.4 s | 3.4 s |
| a name's updates are searched by rank | building its oracle | 0.41 s | 0.05 s |
| SHA-256 hashes the complete versions first | `replica_quorum`, 250 unaligned writes | 6.3 core-s | 2.5 core-s |
| blocks of sectors replace two hash maps | graphs of eight large traces, three alternating runs | 0.29 to 0.32 s | 0.17 to 0.28 s |
| one copy of a file for the restart scenarios of a crash, instead of two for each | their restarts, the same runs; not established | 1.35 to 1.83 s | 0.97 to 1.51 s |
| read-ahead in real directories | share of the PnetCDF case | 3.8% | 1.6% |
| a checker's files are read in pieces | the same | 7.1% | 3.8% |

Not timed apart: a filter before the literal store's anchors and sparse probes for patterns, together 2.9% of a profile of real data;
sectors of images in one allocation; and audited runs of a checker that start with widened reads.

## What failed

Sharing only the first decision of random paths left most of their cost: the wide decision follows those for the parent directories.

## Open

- The correct PnetCDF case takes 43 core-s, of which the checker and its observer take 20; the same machine gave 58 before. Each of its three
  executions runs the checker on the same few images at the same time, so a shared table would not help. The broken case, with 300 MB
  unsynced, did not finish in 430 core-s: each of its runs is repeated with every read observed.
- `x10_status_unsynced` takes 42 to 46 core-s, of which the tally takes over half and the targets 11.
- `checkpoint_2000` has 600,000 nodes. Its recordings and the selection of executions take 21 of its 29 core-s, and each unit takes
  about 0.5 s to open it.
