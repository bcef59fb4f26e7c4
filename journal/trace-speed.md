# The reruns of `trace`, and the bound of a wait

## Problem
A netCDF program of 0.3 s took 40 to 180 s to trace, and an MPI program 315 s. A log of each rerun showed why. Each repeats the start-up of Python, 0.5 to 2 core-seconds
under ptrace, and most tested almost nothing:

| cause | seen in a program with one working thread |
|---|---|
| UCX's thread waits in `epoll_wait` without a timeout, which was not known to block | 110 ms for each of 85 holds, or of 2,700 at 11 MB |
| each stage divides its holds among four plans, although none is overtaken | 5 reruns |
| the start of each thread of OpenBLAS is overtaken, which makes the holds of the others late | one rerun per core of the machine |

## Changes
| change | its gain |
|---|---|
| one closed list of waits, with polls and sockets | the 85 holds take under a tick together. With the next two, 9 reruns and 19 core-seconds became 2 and 5.4 |
| a *brief* rerun holds every candidate, but releases it without a result before anything overtakes it | one rerun tests 2,734 of 2,738 calls, and 543 of 719 in Zarr's thread pool. It is repeated while it tests a quarter |
| threads without a step are held together, and by themselves only if the data changes or a step waits | 4 reruns become 1, and 15 or 20 under MPI |
| MPI ranks sleep in their waits: the library tests requests, and pauses in MPICH's heavy yield | a waiting rank takes 0.25 of a core instead of 0.82 with the yield alone. The rest was not measured separately |
| seccomp tests the arguments of `lseek`, `ioctl`, `mmap`, `mprotect` and `sendto`; one `openat2` replaces a `readlink` per name; `OPENBLAS_THREAD_TIMEOUT` | not measured separately. Paths had 8% of a profile, and OpenBLAS 5% |

The 16 programs of one unseen seed (8 kinds, correct and broken, 0.1 to 100 MB) with their own checkers, in single runs on 4 cores of a machine with a load of 70 to 220. The figures
are core-seconds of the whole command, so they include the faster runs of the checker, and the recording that has moved into the job.

| program | 387dcfa2 | now |
|---|---|---|
| netCDF-4, correct and broken | 34, 23 | 5.0, 4.1 |
| xarray restart, correct | 56 | 7.7 |
| checksum fallback, correct | 7.4 | 1.6 |
| tar, broken | 6.9 | 1.5 |
| Fortran, correct | 0.24 | 0.06 |
| Zarr, correct and broken | not run | 18, 87 |
| MPI tiles, correct and broken | not run | 137, 151 |
| all 16 | | a median of 4.6, and a mean of 28 |

The median wall time was 9.4 s under that load. The targets of 3 s and a mean of 10 core-seconds are not shown. All 46 programs of [tested orderings](tested-orderings.md) have the right verdict with `--stripefs`.

## What stands in the way
Tasks that really overtake each other need a rerun per call of a phase: about 20 for three MPI ranks, each with three start-ups. A process with threads cannot be forked after its
start-up, and no rank ever blocks, so each hold lasts `--hold-time`. Half of the time is in the kernel, at the ptrace stops of imports. A stop takes the global `tasklist_lock` four times, and
spinning on it was 20% of a profile beside other tracers. Seccomp's user notification for reads would avoid that lock.

## What failed or was rejected
- Counting a call as held if all other tasks are blocked in the baseline. That needs no rerun, but the baseline has no line buffering, so a line in a pipe's buffer would not overtake a sync.
- Pausing the baseline until the others block. It would make a lucky program fail on the user's files.
- A hold without a result delays its task, so a later call can pass the *next* one unseen. The brief rerun therefore skips each step that a later one has preceded.
- Sampling the other tasks after 0.1 ms instead of 4 ms exposed an old mistake: a `fork` that slept on a kernel lock counted as the wait of a `vfork`. That ended 3 of 20 probes early, and none of 21 after the correction.
- It also ended a hold at the expiry of an `alarm` as computed from the call's entry, before the kernel's signal, which missed a bug in 1 of 6 traces. A timer now counts from the return, plus 50 ms.
- Ending a hold when all ranks are in MPI waits. A large message in transit looks the same.

## The bound of a wait
A hold ends early only if each other task is in a listed call that cannot time out. Any other call counts as timed, with its timeout if that is known and otherwise 30 s. The earlier
code listed the timed calls, so `restart_syscall`, `SO_RCVTIMEO` and a terminal's `VTIME` were missed.

Longer waits are a stated limit. Take a program that polls a flag until a counter or a clock, read through the vDSO, reaches T, and one that polls forever. Until T both make the
same system calls, and in the baseline the flag comes first. So no tracer that holds a call for less than T can tell them apart, for any T, short of analysing their code. The verdict states the hold time,
and the coverage counts the holds beside a sleep or a timeout.

A second reader has confirmed that argument for polls. It covers two other limits only as definitions of the bound: the tracer does see a timeout above `--rerun-timeout` that is an argument
of a call, and omits it for its cost; and it holds one call at a time.
