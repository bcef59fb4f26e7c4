# A night of traced programs at full size

## Method
`bench/traced --seed 270301` has 300 programs of 14 kinds, with 0.1 to 100 MB. Commit `fb0af4ce` traced them ten at a time on a quiet machine with 32 cores. That was stopped after
480 s, so **the night has only the 178 traces that were complete by then**. Each way of judging them ran once, and was stopped after 6 minutes. The labels are model-labelled.

The limit is about 175 core-seconds, or 5.5 s on 32 cores: 5 ms for each of the 24,484 replays of `check`, and 0.3 s per job to start its reader. Checkers that call `nccopy` or `gzip` need far more than 5 ms.

## Result

| | seconds | core-seconds | expected verdict | error | unfinished |
| --- | --- | --- | --- | --- | --- |
| `trace`, per program | median 8.4, worst 191 | mean 38.5 | | | |
| `check` | 362 | 7,440, with 43% in the kernel | 136 | 41 | 1 |
| 3 coordinators and 32 new workers | 360 | 9,610 | 34 | 14 | 130 |
| the same with `--disable-probation` | 360 | 9,260 | 34 | 11 | 133 |

No job had the opposite verdict. 14 verdicts of `check` rest on a declaration. `check` took 42 core-seconds per job, or 54 without the errors, and the target is 20. The cluster finished too few jobs to compare its reports.

The 41 errors say that the checker rejects the uncrashed files. That is the number of jobs whose checker imports netCDF4, and those kinds cost almost nothing, so they probably all failed early, perhaps in `MPI_Init`.
It was `MPI_Init`. That machine has Linux 6.18, where the sandbox denies datagram sockets for lack of version 9 of Landlock, and UCX needs one for shared memory. Linux 7.3 did not show it.
The sandbox now sets `UCX_TLS=self` on such kernels. Six jobs of those kinds then had their expected verdicts there, at a mean of 7 core-seconds. The night was not run again.

| kind | jobs | `trace` | correct | broken | worst |
| --- | --- | --- | --- | --- | --- |
| `checksum_fallback` | 14 | 3 | 9 | 7 | 19 |
| `fortran_restart` | 13 | 0 | 1 | 2 | 2 |
| `gzip_outputs` | 10 | 1 | 7 | 70 | 121 |
| `mpi_io_slots` | 13 | 34 | 6 | 5 | 20 |
| `mpi_tiles` | 9 | 232 | 37 | 50 | 100 |
| `nccopy_compression` | 18 | 3 | 45 | 227 | 311 |
| `parallel_hdf5` | 7 | 186 | 8 | 28 | 31 |
| `sqlite_catalog` | 8 | 45 | 98 | 65 | 206 |
| `staged_release` | 21 | 14 | 17 | 614 | 1,035 |
| `tar_archive` | 12 | 4 | 21 | 8 | 82 |
| `zarr_append` | 12 | 108 | 42 | 238 | 620 |
| `classic_history`, `netcdf4_history`, `rpointer` | 11, 13, 17 | 56, 7, 13 | errors | errors | |

These are mean core-seconds; the last three columns are those of the units of `check`. The [28 jobs of another seed](checker-runs.md#result), each alone on one core, had a weighted mean of 13
and a worst case of 61. That sample had no such tail, and could not show the cost of starting a checker on many cores.

## The cluster's timeline
This is the run without probation. The times are those by which that share of the workers had ended the phase; the timeout bounds them, so they show no tail.

| phase | slot-seconds | 50% | 90% | last |
| --- | --- | --- | --- | --- |
| `root` | 376 | 88 | 306 | 308 |
| `record-histories` | 226 | 86 | 306 | 307 |
| `execution` | 5,321 | 341 | 346 | 349 |
| `execution/replays` | 91 | 248 | 312 | 313 |
| `execution/join` | 637 | 322 | 327 | 329 |
| `execution/checker-step` | 2,916 | 357 | 360 | 361 |
| `execution/checker-runs` | 1,158 | 329 | 336 | 339 |

The machine was 43% in user code, 38% in the kernel, 2% waiting for disks, 12% idle, and 6% stolen. The longest units took 20 to 25 s.

## What stands in the way
- The workers were busy, so each needs less to do. A few failing jobs with many executions dominate: one Zarr job took 1,973 slot-seconds in the first run, and `staged_release` up to 1,035 core-seconds.
  Each failing execution searches and shrinks by itself.
- The cluster spent more than `check` on a quarter of the verdicts. The likely cause, which was not measured, is that the executions of a job spread over all workers, and each starts the checker.
- A unit of 25 s leaves no room in a night of 30 s.
