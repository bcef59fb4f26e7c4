# A sound contract graph

## Problem

The relaxed graph only selected executions, so it could be *partial*: for unaligned truncates, sector tails, writes with several
sizes, more than four ranks in a sector, and many unsynced sectors. It also inferred two edges from the disk calls of one execution.
A pass on the graph is now a verdict, so it has to contain every real outcome.

## Decisions

| question | options | choice |
| --- | --- | --- |
| sector tails | a length register per sector; a node only where a cut gives a new content | the second. Appends, the common case, get no node |
| many open files or sectors per rank | a marker server each, which the vector clocks multiply; one server per rank with a marker file per sync | the second. Only edges between ranks or syncs need a server |
| order within a sector | edges; a formula in which a later write implies the earlier ones | the formula, with an edge where it is free |
| n ranks in one sector, with 2^n contents | their recorded order, which is unsound; smaller units of reading for that file | smaller units, selected by an estimate of the runs |
| overlapping writes that two servers order differently | find each sector in the disk writes, which fails for repetitive data; never force the overlap | never force it. That adds outcomes, but only in such a class |
| a declared guarantee is broken | a finding; withdraw it | withdraw it. Four of the seven correct designs in `test/designs` that change the file system inherit a declaration that they break |
| how to test guarantees | an oracle per guarantee; the graph's own edges against the recovered names, sizes and sectors | the edges, so that each rule exists once |

The contract's promise that a moved file keeps a name needed two edges that the relaxed graph lacked: from the names on the path to
the destination, and to the removal of either directory.

## Cost

The first executions of night 77123, in one process, in one run on a loaded machine, with one crash:

| step | core-seconds |
| --- | --- |
| record | 30 |
| test the guarantees | 17 |
| build the graph | 2.5 |
| evaluate the program on it | 21 |

All 240 correct scripts pass on the graph, and 59 of the 60 broken ones fail. The other has its bug in `restart`'s syncs. No guarantee is withdrawn.

## What failed

The differential test in `test/schedules` found each of these.

- A write that overlaps a truncate is repeated, so its data can also lie below that of a write which it follows in the end. Each
  possible attempt is now an extent that nothing forces. The first fix omitted the attempts after the last truncate.
- A truncate into a hole sets the length of a sector that has no written byte there.
- On btrfs, a second truncate can cut the data from before the first.
- One tail per length was not enough: its sync ended a loss that a later write makes possible again.
- The order within a sector looked like part of the contract, but the contract permits any order. The design with a storage log
  even replays an older write over a part of a newer one. It became the guarantee `OrdersSector`.
- With a client cache, a write takes effect in the call that flushes it, and not when it returns.
- The first test of `OrdersSector` omitted every sector with a repeated write, and all zeros behind a tail. The storage log then kept
  the guarantee and had outcomes outside the graph in 3 scripts. It now omits only bytes whose order the trace does not give.
- A truncate that extends a file cuts the data of an unfinished write at the old size.
