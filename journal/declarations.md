# Declarations for torn files, and the budgets of a checker

## Problem
A checker that reads n unsynced sectors has 2^n classes. A synced append to classic netCDF, and a restart that falls back by CRC, were `UNKNOWN`
at 100 kB, after 4,000 runs. A failing job went on for up to 200,000 runs after its verdict was known.

## Options
| option | result |
| --- | --- |
| protect the pages of a large read ([unused-reads.md](unused-reads.md)), and merge sizes | not built. The size flows into `malloc`, `memcpy` and HDF5's search for a superblock, so no sound rule merges two sizes. Even without sizes, that experiment leaves about 150 classes per record, and a run on 50 MB takes 0.5 s |
| a cube per first lost sector, closed without a run | not built: 25,000 regions at 100 MB, each linear in the graph |
| one declaration for both kinds | not built. It would put a new and an old record count into one class, although a wrong order of count and data is the usual bug of such a file |
| **conditions on versions, with two declarations** | chosen |

A condition is a formula, so the solver finds the pair of a region that has one. It gets a new table for each query, because a model must not depend on the
earlier runs of a unit. A failing run never uses a declaration: a ZIP archive that has lost only the rewrite of its local header is intact, so a failing torn class would
have passing members, and a witness that does not replay.

| correct program on stripefs | without | with the declaration |
| --- | --- | --- |
| `.npz` with fallback, 160 kB | `UNKNOWN` | passes, 6 core-seconds |
| classic netCDF, 250 kB | `UNKNOWN` | passes, 5 core-seconds |
| classic netCDF, 52 MB | not run | passes after 57 runs, 73 core-seconds; the search began after half of the wall time |
| gzip with fallback, 6 MB | `UNKNOWN` | passes, 7 core-seconds |
| CSV log, 2 MB | `UNKNOWN` | passes, 2 core-seconds |
| SQLite in WAL mode, 0.4 MB | `UNKNOWN` | passes with `--append-only '*-wal'`, 10 core-seconds |

All figures are single runs on a loaded machine.

What failed:
- The size of a file that has all its appends was an ordinary dependency, so the search tried each earlier size: 816 runs for the CSV log instead of 30.
- Valid generations that consecutive writes replaced in place were no versions, so a checker that rejected one of eleven passed. A write that returns to its first offset now ends a version.
- The crash before a write and the loss of that write are two regions with one torn class, but with different contents, so shared results do not save the second run.
  A region now reuses the class: 37 classes instead of 48 for the large netCDF file.

## Overwritten bytes
SQLite's rollback journal needs no declaration. Its recovery overwrites the unsynced pages before it reads them, and the observer now omits such bytes. Three transactions
on 400 rows went from `UNKNOWN` to `PASSED` after 1,547 runs, nearly all for the sizes of the journal and the database. That number grows with a transaction.

## Budgets
The earlier rule took a class of 18 independent nodes as the sign of a hopeless search. That is wrong in both directions: a reader that stops at the first
damage has n+1 classes, and one with 13 nodes per step needs tens of thousands. A probe now loses the first sector of the widest class. The nodes that the checker still reads after that
loss bound the exponent of each kill's class, and the sum of those powers is the estimate. The `.npz` job has it within its first few dozen runs of regions.

A broken Zarr append of over 30 MB had no failure after 63 probes by kind, and only the audit's samples found its bug. The probes of the widest class were added for that.
The explanation of a broken netCDF append of 60 MB took most of its 160 core-seconds, in formulas of 14,000 nodes, so a sample now explains a bounded number of nodes.

## Result
A new seed gave 16 programs of 8 kinds, each in both forms, with 0.1 to 17 MB and 2 reruns. With both declarations, all 8 correct ones passed and all 8 bugs were found. `check` took
12.7 core-seconds on average: 6.4 for a correct program, and 18.9 for a broken one. That includes the changes to the runs of checkers, and the file system's layer.
