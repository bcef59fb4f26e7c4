# Tracing with strace, and running checkers

## Problem
Programs without the SDK give only a log of system calls. It must become disk events with happens-before
across servers, and nothing that changes a traced directory may be lost silently.

## Decisions
**Two passes over the log.** With `-f`, a child's calls can be printed before its `fork` returns, and a `read` before
the `write` that fed it. The parser joins unfinished and resumed lines first. Sends, clones and closes then apply at
the line where they began, and everything else where it returned. The same two lines give a sync call's `ConcurrentCount`.

**strace names the descriptors (`-yy`), and the model keeps only offsets and flags.** Tracking close-on-exec and
every call that makes a descriptor would be much more code, and a missed call would misdirect writes. A descriptor
that strace shows in a traced directory and that the model does not know is an error. A Unix socket has no peer in
strace's output until it is accepted, so peers are collected from the whole log first.

**Programs are not processes of the trace.** A request and a reply per disk call would make five events of one. Each
program carries a vector clock over the servers, and a message is added only where it gives a new order. A trace with
one server and no output has no messages. The clock is per process, because threads share memory and Go moves a
goroutine between threads.

**No `--seccomp-bpf`.** With it, strace 6.1 printed `<... execve resumed>) = 9` after an `execve` from a
second thread. Its gain in speed was not measured.

**One shell per unit starts the checkers.** A sandbox takes about 5 ms to start, and a trivial checker under 2 ms.

**Image directories are updated by comparing content.** A checker changes the image, so the last image does not tell
what is on disk, and time stamps can be too coarse to show a change. Reading a file on tmpfs is cheap: the update takes
0.06 ms of 2.5 ms per SQLite image. It works on descriptors and follows no link, since a checker can leave anything there.

**The exit status is the damage.** The first line of the checker's output would separate more causes, but it holds paths and
hashes, and IDs must not. Git's five findings need the statuses of its checker.

## What failed
Recording stripefs's twelve processes under load found two things that the manual does not mention. Both come from
threads that are killed inside a call:
- A new thread made calls although its `clone` never returned an ID (`= ?`). An unknown ID now belongs to the latest such call.
- In 1 of 100 recordings, a `read` returned `18446744073709551615`. That is now the same as `?`.

After both fixes, 400 of 400 recordings gave the same 219 states.

The first version took the end of a pipe from the line `+++ exited +++`. The kernel closes descriptors before it
reports the exit, so the reader's end of file can come first. The model now uses the start of `exit_group`.

The `sed -i` finding was expected to show on a real ext4 with default options, and did not: `auto_da_alloc` hides it
for this small file. It shows with `noauto_da_alloc`. The SQLite and Git findings show with the defaults.

## Checked against strace 6.1's manual
`<unfinished ...>` and `<... resumed>` (the latter may be followed by a space), `?` before a call's name in `-e trace`,
`-xx`, `-yy`, that `-s` does not limit file names, that `-o` blocks fatal signals unless `-I` is given, and that strace
exits with the command's status.

## Speed
Distinct images per core-second on the `sqlite OFF` trace (13,552 images), on a shared machine at a load of 60 to 120:

| change | checker | images |
| --- | --- | --- |
| 96 images per unit, up to 8,192 local states listed | empty shell script | 405 |
| 160 images per unit, up to 2,048 local states listed | empty shell script | 492; 369 to 433 in three later runs |
| the same | `/bin/true` | 403 to 517 |
| the same, on a cluster with the sandbox (one run) | empty shell script | 325 |

The second row halved the engine's own time, from 11.1 s to 5.9 s. The checker's process takes about 22 s.
On the Git trace, whose images have more files, the figure is 312 to 399.

## Synchronization, and the order of overlapping calls
Correct programs failed when they synchronized by anything but a pipe or an accepted socket, because a missing edge lets
the output overtake a sync. Ordering all processes by the log would remove every false finding, and also the real one in a
parent that only sleeps. So each observable object is a channel with a clock, as in a race detector: released when the
changing call begins, acquired when the observing call returns. `testdata/synchronize.c` has 25 mechanisms and 6 controls.
Where the sender is unknown (datagrams, shared memory), the model uses the observed order: it can hide a state of another
schedule, but adds none.

The order of returns is not the kernel's order. For names, the results give the real one, and the model applies a pending call
early. For appends and a shared file position, a search finds the order that spells the final content.

- The first version also let a failed lookup pull a pending rename forward. That refused 1 of 8 recordings of a contended
  rename lock: the lookup had failed earlier in its interval. A lookup now counts only if its path did not change meanwhile.
- A terminal as standard output makes `vmsplice` to it fail. A program that ignores the result would print nothing and pass, so
  the buffer counts as printed, and a fallback write of the same bytes does not.
- strace before 5.15 prints `AT_FDCWD` without a path, which dropped calls. The model now uses its own working directory.
