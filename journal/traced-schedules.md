# What a traced program's history orders

## Problem
`trace --stripefs` passed six kinds of broken program and failed two kinds of correct one. Each time, the history had an order or a
durability that the program had not asked for, or lacked one that it had.

## Decisions
**Conflicts are per directory entry.** All name changes and all printed lines were one chain. An entry is now a directory's inode and
a name, and each schedule computes its own paths, so a directory's rename can overtake a create inside it. Cutting a rank off at the
call that would fail was the alternative; it changes `/.final`, which checks compare with.

**Schedules are driven by demand.** "The lowest rank that can run" lets rank 1 run while rank 0 waits for rank 2, and so does "the
highest". Now only a call's ancestors run before it, and a rank gets its own schedule if some pair is still not reversed. A test
compares the intersection of the schedules with the partial order on 200 random histories.

**A sync is placed where it began.** On its caller's rank, it would then precede a line that another thread prints meanwhile, which is
another false pass. Such a sync gets its own rank.

**`O_DSYNC` is a range sync on the storage server.** Syncing only the touched stripes still covers other pages of a chunk. Delaying the
other writes needs no new operation, but blames a process kill. Models that expose stale data sync the whole chunk, as stripefs must.

**Forwarded lines belong to their ranks.** As marks of `mpiexec`, a line followed every line that it had read before, and all that
those ranks had synced. Lines are matched by content; one without a match stays with the launcher. Beyond 256 possible outputs, each
schedule orders its lines as a terminal does, because a checker needs one run per output.

**Open MPI's shared file pointer orders nothing.** Turning `sharedfp/sm` off would select another implementation than the user's.

## What failed
- `PYTHONUNBUFFERED` through `HYDRA_CONFIG_FILE` works with MPICH 4.3, but MPICH 5 then reports a missing executable. It also makes four
  writes of `print("a", 1)`, which ranks interleave. Set globally, it hides a missing flush in `python x.py > data/log`. A
  `sitecustomize` module turns on line buffering for a rank's pipe only.
- `MPIR_CVAR_NOLOCAL` with UCX over TCP, which would need no detection of the build, aborts in `MPI_Init`.
- Forwarders were first recognized by name. On a loaded machine, Python's `pty.spawn` read an early and a late line at once, and the
  broken program passed. Requiring the write to follow the read directly failed too, because `select` comes between them.
  A write of as many bytes now forwards unless the process has waited for something else since the read.
- A terminal inserts carriage returns, so offsets differ at its two ends. Both now count the other bytes.
