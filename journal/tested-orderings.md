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

Both misses are those of the prototype: a join with a timeout of 2 s, and `MPI_File_open`, which synchronizes in MPICH.
The MPI profiling library is gone, since an order that only the standard permits may contradict a wait through a file. That loses one of its
24 mechanisms, an `MPI_Allreduce` of no elements. Ranks spin, so each hold among them lasts its full time: eight HDF5 ranks took 15 reruns
and 160 s at a load average of 110 on 32 cores, against 6 s for the baseline. Knowing that all other ranks are inside a blocking MPI call
would end those holds at once.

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
