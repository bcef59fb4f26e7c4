# Testing orderings instead of inferring them

## Problem
`trace` derived happens-before from strace's log, with a rule per idiom (`mkdir -p`, Python's imports, `sed` scripts, MPI calls) and
delays of exits and syncs. A log cannot tell a wait from a lucky look, so each rule had a false pass or a false finding beside it. Of
46 small programs, 23 broken and 23 correct, it judged 26 correctly with `--server` and 32 with `--stripefs`.

## Options
| option | result |
|---|---|
| more rules | rejected: the known issues grew with each one |
| a prototype that reruns once per task and holds each of its calls | 44 of 46; up to 24 reruns and 32 s, and 193 s for eight HDF5 ranks |
| the intersection of all observed orders as one partial order | not built: mutual exclusion gives both orders without allowing an overlap, so it has false findings |
| one hold at a time, of the calls that another task follows; each run in its total order | chosen: 44 of 46 in both modes, with no false finding |

Both misses were those of the prototype: a join with a timeout of 2 s, and `MPI_File_open`. With the MPI library below, 45 of 46 are right.

## MPI
| option | result |
|---|---|
| infer the standard's order from a profile, as 71c2008 did | rejected: an order that only the standard permits may contradict a wait through a file |
| move a hold past a collective that need not synchronize | not built: it must know that the rank signals nothing in between |
| **a preloaded library that synchronizes less** | chosen: each execution still really happens. Files open on `MPI_COMM_SELF`, and empty reductions return |

At first it left sends and collectives alone, so a rendezvous or a broadcast tree counted as a wait.

| option for those | result |
|---|---|
| the libraries' settings for eager limits and algorithms | rejected: they differ per transport, and MPICH has no linear broadcast |
| messages on a private communicator | rejected: nonblocking calls on two communicators may start in either order, and would need a tag each |
| **buffered sends, a progress thread, and one `MPI_Ialltoallw` per receiving rank** | chosen: a rank waits only for its own receive, which is also the request of a nonblocking call. It costs n calls per collective |

The library must agree on a context when it creates a communicator, so no real execution lets a rank leave that call early.

n calls that overtake each other need n reruns, since one is held at a time. The library reports barriers, which spare most holds. Eight HDF5
ranks with 100 MB went from 56 holds in 24 reruns and 145 s to 16 in 13 and 76 s, in single runs with one rerun at a time. That includes
no longer holding a plain `open` of an existing file, and a shorter wait for a task's first step. The gain of parallel reruns was not measured.

## The clock of a hold
Wall time less the waits for a core made one case fail under load. Two causes were possible, and both are removed: waits for a disk or the
tracer counted, and a held call that was late in the baseline shortened its own hold. The second has a deterministic test. Forty runs, ten at a time on one
core, did not reproduce the failure with either clock.

## Shared mappings
Write protection would stop the program at each page, and break system calls that write into the mapping. The tracer instead hashes the
mapped pages before each step. It misses the values in between, so the verdict states that bound.

## What failed on the way
- Dropping a rerun whose holds all ended with the parent in `wait`: the parent had printed, or tested a flag, before it waited (3 misses).
- Matching printed output by the number of writes: line buffering used up the baseline's few marks, and ended the hold early.
  Marks are now matched by their position in the task's output.
- Holding all candidates in one plan: after a held `open`, the other process had already finished, so the holds of the write and the sync
  tested nothing. Syncs now have their own plans.
- Executing syncs one at a time with the changes: a program that asserts an overlap of its write and its sync failed. Syncs now overlap.
- One overlay on `/tmp`: a user namespace cannot copy up a directory of another group.
- Timing a hold by only the next call of each other task: a launcher's next call forwarded the held rank's own line, so the hold ended
  before another rank woke. It now spans all calls up to the held task's next change.
- Counting all holds of a run that has diverged. Only the first counts, and the rest are bisected.

## The private copy
The first run changes the user's files, and a rerun needs them as they were. Copying the working directory has no bound, and running in
the sandbox first would double the time of programs with one task. The baseline therefore journals the preimage of each path before its
first change. A rerun mounts overlays on those directories, and undoes the journal. The traced directories are real copies, because an
overlay breaks hard links and refuses to rename a lower directory. A read-only mount does not protect Unix sockets and FIFOs, so the tracer
denies those.

## Stacks
`--stacks` unwinds with the modules' call frame information, which Delve's parser reads. It stays off by default, because a site
then holds a source line, and the IDs of findings change with it.
