# Checksums and logs in Go code

Times are core-seconds of single runs on a loaded machine.

## Problem

A correct write-ahead log left over 99.9% of the states unexplorable, because reading a record branched on each sector.
With `sdk/verified` a record is one decision. But a replayed byte then has the guard "all earlier records are valid", with one
literal per sector of its group commit, and the solver's work was quadratic in the commit.

## Changes

Exploration time with the storage log, each change on top of the last. A blank was not measured.

| change | checkpoint, 24 MB | shared file, 19 MB written | 64 ranks overwrite 256 MiB |
| --- | --- | --- | --- |
| tasks of a few records; layers that do not reach a sector are skipped | 1.9 | 16 | |
| the valid prefix is an atom, which pruning treats as one variable | 0.4 | 83 | |
| one record per task; a reused log's generations kept apart; nested layers combined | | 1.2 | over 90 |
| the next task is spawned before the record is applied | | | 24 |
| a write's guard reuses the atom of the spawned task | | | 6.9 |

Atoms alone made the shared file slower. Its log is emptied and reused, so their bounds were large formulas, and a formula with an
atom is not simplified. Spawning after the record put each "the chunk exists" decision into the condition of all later tasks.

Not built: a graph node per record, which needs a graph that grows; and one task for the whole log, whose runs copy each prefix.

## Result

A generated night (seed 4242, default executions, without tests of fixes), against the plain build:

| variant | jobs | plain | variant | ratio | false findings, or unexplorable states |
| --- | --- | --- | --- | --- | --- |
| metadata log | 300 | 417 | 412 | 1.0 | 0 |
| block checksums | 300 | 417 | 795 | 1.9 | 0 |
| storage log | every sixth | 55 | 227 | 4.1 | 0 |

## Still weak

The storage log misses the goal of three times, and no whole night has finished with it. One shared-file job took 85 of the 227 s.
A checkpoint of 24 ranks, 15 steps and 270 MiB did not finish exploring in 100 s: the real `Restore` reads replayed sectors one by
one, and reaches its share of the run budget. Refuting each alternative from the assumed literals alone did not change that.
