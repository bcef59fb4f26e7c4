# Classes for checkers, and unmodified programs on stripefs

## Problem
A checker ran once per distinct image. No program that wrote 160 KB was ever fully judged, Python checkers ran at 1 to 4 images
per core-second, and the sample missed at 20 MB a netCDF-4 bug that it found at 1 MB.

## Observing the checker
| option | why not |
| --- | --- |
| FUSE | needs a device and a mount in the sandbox, and read-ahead blurs the ranges |
| a preloaded library | misses static programs and raw system calls |
| seccomp notifications | a signal can interrupt the wait, so `open` can fail with `EINTR` and make a false finding |
| **ptrace with a seccomp filter** | chosen; it needs one table of calls per architecture, and only amd64 has one |

Only the last was built. A call that the observer does not know counts as a read of everything.

## The search
`readset/doc.go` has the method. Splits follow the order of the reads. Descending node order would not depend on scheduling, but
gives a reader that stops at its first bad record 2^k regions instead of k+1. So the observer makes the order canonical, and
sorts listings. The SQLite example has the explicit engine's counts (53,820 of 69,600 fail) after 3,341 images instead of 13,552.
The Git example, of whose 10,311,840 states 10,000 were sampled, is now complete after 2,721.

On stripefs, recovery reads nearly everything, so dependencies on the disks would make every state a class. The target instead
exports each name, size and sector of the recovered files with a guard per value.

What failed:
- The differential test found that the incremental update skipped the files of a directory that it had just replaced.
- Without redundant earlier literals, a file's sizes were tried one per round. A parallel resize with 2,010 tiny writes had not
  finished after 344 core-seconds. The literals were added, but that trace was not run again; its classes remain many.
- Replaying only the observed order passed an MPI program without its barrier. Two schedules in which ranks run ahead find it.
- MPICH 4.3.2 over UCX 1.20 aborts with `UCX_TLS=tcp`, because it decodes a wrong peer address. Its libfabric module works.
- `strace -k` had not finished a 0.5 s h5py program after 40 s, so stacks are an option. They give no Python lines.

## Speed
Single steps, per run of an h5py checker on a loaded machine:

| change | time |
| --- | --- |
| under ptrace, a new process per run | 700 ms |
| observer and checker on one core | 490 ms |
| fork at the first use of the inputs | 49 ms |
| exit before the interpreter frees its objects | 14 ms |

Whole jobs on an idle 32-core AMD EPYC, with all start-ups, shrinking and counting; ranges of three alternating runs. `resize`
is `bench/checker/run.sh`, whose checker reads 256 chunks. `create` reads 17.

| build | `create`: images per core-second | `resize`: the same | `resize`: images, core-seconds |
| --- | --- | --- | --- |
| e0176cc, `--disable-shared-table` | 31 to 33 | 25 to 27 | 3,041, 114 to 122 |
| e0176cc | 32 to 36 | 24 to 25 | 1,937, 78 to 82 |
| d3d31fe | 49 to 52 | 33 to 34 | 1,937, 58 to 59 |

So the shared table saves a third of `resize`, and 6% of the images of `create`. d3d31fe has two changes that were not measured
apart: raw `wait4` and `ptrace` calls, because Go's monitor thread took 8% of a profile, and one OpenBLAS thread in witness replays.

ALICE, on the `create` program and checker and a loaded machine, judged 972 images in 431 core-seconds (2.3 per core-second), and
was stopped after 150 s. By then it had reported the symbol table node that precedes the superblock, as we do, and had not named the
lost data before the superblock. It needed changes to run: unknown system calls ignored, no stacks, and a dictionary for `BitVector`.

The two shipped scripts judge every state of 100 MB outputs. Core-seconds on a loaded machine, synced and unsynced: classic netCDF
takes 4 and 4 on one disk, and 57 and 59 on stripefs; Zarr takes 3 and 45, and 3 and 13.

## ParaCrash's workloads on the 12 servers
`examples/science`, with 200 x 200 datasets and four ranks. The paper could not be opened. The README of its repository gives one result: in create, the
B-tree node and the local heap → the symbol table node. An arrow reads "must persist before".

| workload | findings here |
| --- | --- |
| create | the symbol table node precedes the superblock; data → superblock. Our heap and node share a sector |
| delete | none, also with 512-byte sectors |
| rename | both names after a kill, neither after a power loss |
| resize | the B-tree node precedes the superblock; data → superblock; a torn B-tree node |
| netCDF create | superblock → object header; new header and data → superblock |
| parallel create | superblock before heap, which gives a garbage name; both findings of create. 2% of the states were over the budget in one run |
| parallel resize | superblock → B-tree node; child → parent node; the findings of resize |

All are in the application layer, because stripefs's default contract does not order unsynced writes.

`netcdf4-fsync` has one finding with one ID at 16 KB, 1 MB and 20 MB. Only the smallest is fully judged, because the library
reads the first 4 MiB when it opens a file.

## Findings first
An unsynced 100 MB NumPy file on stripefs had no finding after 45 s, although its first runs failed. Shrinking took the time.

| change | result |
| --- | --- |
| shrink on the recovered files and known classes, without the target | about 0.12 s per image instead of 0.23 s; no finding after 25 s |
| single losses first, and one failure per status | none after 25 s |
| skip the dependents of a loss that has proved necessary | a finding after 6.5 s |

etcd without syncs needs losses on two members, which the levels had not reached after 240 s. Losing everything at a printed line fails in the second run.

Bytes that are read but not used remain in the read set; see [the experiment](unused-reads.md).

## Time to the first finding at 1 GB

Shrinking is serial, and a passing run reads everything, so it takes 1 to 2 s. These are single runs of `check --fail-fast` at a load of 50 to 80 on 32 cores.

| change | before | after |
| --- | --- | --- |
| early findings are published one damage at a time (Zarr on stripefs, two causes) | 85 s | 31 s |
| the shrinker searches the end of a failure exponentially from its last known node (netCDF-4 in place). Its three bisections had passed in 33 of 37 runs | 60 s | 28 s |

The second change left all findings of 60 broken scripts equal. Speculative runs of the shrinker on other workers were rejected without a
trial: each would first build its own image of 1 GB, which takes longer than two runs.
