# Bytes that a checker reads but does not use

## Problem
netCDF reads 4 MiB to test a magic number, copies them once, and frees both buffers. Each unsynced sector in that range doubles the
classes, so a correct writer that appends and syncs is `UNKNOWN` with the library's own reader.

## Options
| option | result |
| --- | --- |
| Memcheck | follows copies, but takes 17 s per run |
| run with two other contents, and compare | a test, not a proof |
| replace the library's function | a rule for one library |
| protect the buffer's pages | built in 7aa76584, and removed in 55356191 |

## The experiment
After a read of 128 KiB or more, the observer makes the checker call `mprotect` on the whole pages of the buffer. A fault, or any call that could
reach them, records the bytes and restores the access. Pages that are unmapped before have had no effect, so the method is sound. A tunable makes
the C library copy with `rep movsb`, whose registers give both ranges at the fault, so the protection follows a copy.

| classic netCDF, three appended records of 259 KB, each synced; a checker that forks | verdict | classes | core-seconds |
| --- | --- | --- | --- |
| without protection | `UNKNOWN`, 2% of the states judged | 2,192 | 56 |
| with protection | `PASSED` | 28,382 | 782 |

These are single runs on a loaded machine. Only the first and the last page of the read remained. The classes come from the size of the file,
which that read reveals, times the sectors that netCDF does use: it also reads 8 bytes at each power of two.

## What failed
- Protection only for a process with one thread. A parallel build of netCDF starts MPI's threads when it is imported.
- The default allocator. It serves the copy of a small file from its heap, which is never unmapped. A fixed threshold for `mmap` avoids that,
  but made a run on 1 GB take 5 s instead of 2 to 3, and would slow every checker with large temporary arrays.

## Choice
It is removed. With MPI's threads a checker cannot fork, so the same verdict would take about 3 core-hours at 0.6 s per run, where
`examples/science/netcdf/check.star` takes seconds. The netCDF-4 variant had not finished after 4,400 runs. Restore it if classes can
merge the sizes of a file.

[Declarations](declarations.md) now give that verdict.

## What remained
With narrow classes the search ran all kills of a 1 GB file before any loss, and met its first failure after 86 s. Probes now come first
whenever many regions are open, which took that to 11 s. Ordering the probes by their position in the trace made it worse: 23 s.
