# The sandbox

## Problem
Every job runs a developer's program on a worker that holds a node credential. The program must not read
that credential, reach the network, write outside its scratch directory, exhaust the machine or outlive
the worker. Workers run as any user, with no container runtime, no delegated cgroup and no cgo.

## Options
| option | result |
| --- | --- |
| Landlock alone | Not built. It does not govern `chmod`, `setxattr` or `utimes`, so a program with the worker's user ID could change the mode of the credential or of a cached target. It does not kill descendants either. |
| Namespaces with a read-only root of bind mounts, plus Landlock on writes | Chosen. What is not mounted cannot be named, and a read-only mount refuses `chmod`. Landlock is a second barrier, and denies `mount` in nested user namespaces. |
| The target as PID 1 | Not built. It could clear its parent-death signal, and nothing would watch its memory. A copy of `crashcut` stays as PID 1 instead. |
| `RLIMIT_DATA`, `RLIMIT_FSIZE` | Not built. They apply per process or file, and they make an allocation or a write fail: a checker would exit with a status that reads as a finding. PID 1 polls the total, and exits with 125, which means retry. |

Go cannot run code between `fork` and `exec`, so the mounts need a helper process. It is the running binary,
taken over by an `init` function, which makes it work in test binaries too.

## Cost
On a 32-core virtual machine under a load average above 70, processor time per start, over 200 or 300 starts:

| what starts | ms |
| --- | --- |
| `/bin/true` | 1.5 |
| the same through `unshare` with a user namespace; adding a network, PID or mount namespace | 3.6; 3.3, 4.9, 4.2 |
| a small Go test binary that exits at once | 9.0 |
| `/bin/true` in the sandbox of that binary | 15.8 |

The guess was that the network namespace would dominate. It is lost in the noise; starting the Go helper
dominates. The goal of a few milliseconds is missed, and a sandbox per checker run cannot reach 400 images
a second. So the explicit engine starts one sandbox per unit, and a runner inside it forks the checkers.
A class engine job, about 700 ms on average, pays the cost once per target process.

Two changes, each measured alone:
- Credential names were checked by a regular expression with `\pL{0,63}`. Compiling it allocated 2.5 MB and
  was the slowest package initializer of every `crashcut` process, 32 ms under load. It is now a loop.
- A target saw all 32 cores and ran as many garbage collector threads. For 50 jobs of a night on 6 workers,
  timed alternately: 40 and 41 core-seconds by default, 36 and 38 with `GOMAXPROCS=2`, and 36 and 37 with
  `GOMAXPROCS=1`, which the sandbox now sets.

On real one-core workers, starting sandboxes was a fifth of the time of small jobs. The figures above had hidden half of that,
because their parent process was small: with a new user namespace Go uses `fork` instead of `vfork`, so that the parent can write
the ID maps, and copies and then frees the page tables of the worker's heap. The init process now writes its own maps. From a parent
with 256 MiB, on an idle machine, three alternating runs of `BenchmarkStart`: 22.1 to 22.5 ms before, and 6.8 to 7.5 ms after.

## Details that are easy to get wrong
- A process that another goroutine forks inherits the descriptor of a target that is being written, and
  executing the target then fails with `ETXTBSY`. The cache locks the file before it closes it, and waits
  for the lock again through a read-only descriptor.
- For a worker that is root, the sandbox's user owns root's files. Hence only a few files of `/etc` are
  mounted, and `/proc` has only the process directories.
- An executor can mistake a killed process for a failed check, so the result of an execution that timed out
  or was cancelled is discarded even if the executor returns no error.

## `--disable-sandbox`
It saves the start-up cost above and gives every developer the worker's credential. It exists for a trusted
team whose kernel has no unprivileged user namespaces. Only the demo chooses it automatically.

## Older kernels
Requiring Landlock excluded RHEL 8 and most of RHEL 9. Making it optional was not enough: `open_tree`, `mount_setattr`
and `openat2` are newer than Linux 4.18 too. The sandbox now uses `mount(2)` alone and remounts each entry of
`/proc/self/mountinfo`, and `openat2` has a walk behind it. This was tested by denying those calls with a filter, not on a real
4.18 kernel. A new session keyring per sandbox failed at the 200th of a non-root user; one keyring shared by all sandboxes
would let jobs talk to each other. A filter now denies the three keyring calls, and 256 sandboxes run at once.

## Checkers on the user's machine
| option | result |
| --- | --- |
| All files readable, none writable | Rejected: a read-only mount still permits `connect` to the sockets of an SSH agent or a container engine. |
| Trust the checkers that this user recorded | Rejected: it needs hidden state, and one witness would behave differently for two people. |
| The worker's sandbox, plus the software on the user's search paths | Chosen. A checker that fails because a helper is hidden would be a false finding, so that is an error that names the path. |

## Symbolic links
A trace stores a link into a traced directory as `/../SERVER/PATH`, and an image makes it relative. A link to anything else could
be left dangling (false findings), or its target copied into the trace (leaks data, and misses writes through it). It is refused.
