# What a checker can observe

## Problem
Seven small checkers passed broken programs, and two failed correct ones. Each had observed something that was neither a
dependency of its class nor refused: files of its previous run, a stale process ID, a block count, a modification time, a hidden
file, a missing program. The machine's faults were recognized by regular expressions on the output, which erred in both directions.

Every run on amd64 now has the observer, in the explicit engine and in replays too. Only the class engine forks.

## Files of earlier runs
| option | result |
| --- | --- |
| a sandbox per run | loses the fork server: 700 ms instead of 14 ms per h5py run |
| empty the working directory | misses `cp -r "$1" "$1.copy"`, and deletes the files of a checker that forced its fork point |
| **remove each path that the run was seen to create** | chosen. Without a sandbox only below the scratch directory, because other files are the user's |

The sandbox now has a private `/tmp` and `/dev/shm`, which `multiprocessing` needs. They are directories of the scratch directory, so its limit covers them.

## Process IDs after the fork
| option | result |
| --- | --- |
| no fork after `getpid` or `gettid` | `import threading` calls `gettid`, and the C library stores the thread ID without any call |
| equal IDs through a PID namespace per run | needs a capability that the sandbox has dropped |
| **translate IDs in the arguments and results of calls** | chosen. A run that names the template in `/proc` is repeated as a new process, as are all later ones |

## Times and block counts
Every `stat` returns both, and Python calls `fstat` in every `open`. No system call shows whether a checker uses a field.

| option | result |
| --- | --- |
| every `stat` depends on the whole content | 2^n runs for a checker that only tests a size |
| block counts that follow from the size | both engines agree, and both pass a file with holes |
| times from the trace | states with equal images would differ, against the definition of an image; initial times are not recorded |
| **run again with the opposite values** | chosen |

If the status differs with no blocks and with all, the run is repeated with exact counts and depends on the content. If the verdict differs
with the order of times, the job ends with an error that names the files. The second run is skipped when the checker saw one file and read
all of it. It is not free: the h5py `create` example went from 14 to 31 core-seconds (single runs, loaded machine), with equal counts.
This is a test, not a proof. It misses a checker that opens the same more than four files in any order of times, and fails only when one
in the middle of the alphabet is the newest. Inode numbers and System V IPC objects are not controlled.

### Watchpoints
Sampling block counts missed `du` on a file over 64 KiB. A debug register on `st_blocks` now shows a load in any program, which replaces up to 17 runs
per image. There are four registers per thread. A count that none can follow, in a process with threads or with four live results, was sampled at first,
and passed a broken program (`tracing/late-block-count`). It is now exact, and a read of the whole file, so no run has other counts. The price is that
a Go checker which takes the size of a file depends on all of its sectors. Counts that follow from the size would need no watchpoint, but
would pass a checker that detects holes.

## Missing programs and hidden files
Refusing every failed search was the first idea. It fails at once: pyenv's shim searches for `greadlink` in every run, and the C library looks up
hidden files of `/etc`. What remains:

| evidence | refused |
| --- | --- |
| a process ends after a failed `execve`, or with status 127 after a failed search | always |
| a failed search on `PATH`, directly followed by a write to descriptor 2. dash starts no process for a missing command | always |
| a failed open of an absolute path on the process's command line | if it occurs without a crash too |
| a failed lookup of a path that exists outside the sandbox | always, except system settings and tests of directories that the checker does not name |
| a caught `ImportError`, or a failed search as the last use of any file | if the checker fails, and makes that search without a crash but never passes after it |
| `ENOSPC`, `EDQUOT`, `ENFILE` or `ENOMEM` from a write, an allocation or a creation; `EAGAIN` from a fork | always |

A failed Python import makes no call that names the module, because Python searches cached listings. A `sitecustomize` module reports an
uncaught `ImportError` by its type.

Parsing the handler of an import needed a rule per idiom, and is deleted. The initial and the final files now decide. A pass of the initial ones counts only
if it has read a file. The price is that a checker which catches the failure of an import that only damage reaches gets its status as a finding.
