# The number and the cost of a checker's runs

## Problem
A traced program with a real reader cost over 500 core-seconds of `check`, and half of such jobs did not end in 8 minutes. The shared table was
keyed by one execution and the whole image. A run of a netCDF checker took 0.4 to 2.6 s, and had up to 16 repetitions with other file times.

The limit is the number of distinct observations times the check. A program that syncs and renames has 10 to 60 of them, so 0.05 to 0.3 s at 5 ms
each. To that add one start of the reader, which takes 0.26 s for netCDF4 and 0.6 s with xarray. Some checks are far above 5 ms: `nccopy` takes 58 ms per file, most of it
before `main`, and `gzip` about 1 s for a large image.

All figures are single runs on a heavily loaded machine, so small differences mean nothing.

## Changes, and what each gained

| change | before | after |
| --- | --- | --- |
| runs are shared by observation (`checker/memo`). 50 executions of MPI-IO, with and without the table; replays of the target included | 1,380 replays | 87 |
| a fork despite idle threads, sockets and shared memory; one run with netCDF4, and with xarray | 0.5 s, 1.4 s | 50 ms, 40 ms |
| no other times for a Python checker that loads none; runs per image of a Zarr store | up to 17 | 1 |
| each file is the newest once per content; runs of a `tar` checker. Audits of further executions shrank in the same step | over 95 | 42 |
| the reversal once per set of files, status and output that was read; a third of the audit is unshared; runs of an `nccopy` checker | 2 per image | 19 for 18 images |
| one new process per exit status, instead of one per witness; 54 failing executions | 24 starts, 9 s | one per status |
| started checkers serve later units; walks skip read-only directories; widened runs do not stop at writes | not measured apart | |

### Sharing
| option | result |
| --- | --- |
| a table entry per access, as in a plain trie | thousands of keys per run, and a round trip for each |
| a list of all known access sequences | needs an atomic append, and grows with the job |
| **a trie with compressed paths** | chosen. An entry is a whole run, and a hit compares all of it, so the routing needs no proof. A store is one put-if-absent |

The first claims had no age. On a cluster, the redundant copies of a unit are killed once it has a result, which probably left claims without runs: two jobs with
about 100 short executions took over 80 s on three workers. With a time in each claim they took 17 s, on a later commit.

### Forks
A thread that waits for descriptors without a timeout can only be woken by a system call that the observer sees. So a fork without that thread is exact until it uses an
inherited descriptor, signals the thread or stores to shared memory, which the template makes read-only. Threads that wait for a futex still prevent the fork:
seeing their wake-ups would stop every checker at each futex call.

`MPI4PY_RC_INITIALIZE=0` would have served one library, and would break checkers that use MPI.

### Times
The variation of times was always a test of the checker, not a proof. It is now a smaller one. It misses a compiled module of Python that selects by time
outside the audited images, and a checker whose verdict changes only when an undamaged file in the middle of the alphabet is the newest, if the reversal changes none of its accesses.

## Result
`bench/traced --seed 9127 --count 28` has each of 14 kinds in both forms, with 0.1 to 100 MB. Each job ran alone in `check -j 1`; the times are user plus system.
All 28 ended with their model-labelled verdict.

| jobs | mean core-seconds | worst |
| --- | --- | --- |
| 14 correct programs | 10.3 | 57: Zarr, 66 executions |
| 14 broken programs | 25.7 | 61: classic netCDF |
| weighted as a night, four to one | 13.4 | |

The kernel still has 44%. Seven of the jobs gave equal verdicts, counts, findings and coverage with `--disable-shared-table`, and six did on a cluster of three workers.

## Wrong guesses, and what is left
- Debug registers seemed to make each stop expensive in a virtual machine. A stop costs 12 µs with and without them.
- Judging the program once per contract graph was not built. With shared runs, the checker's own processes take 3% of a job with 16 large executions of MPI-IO, and the target
  70%; the file system's layer needs those executions anyway. In the Zarr job, the search over the recovered files takes 31%, a third of it to hash observations again in each execution.
- Of the 45 ms of a Python run, most is the import of `numpy.random` after the fork point. Importing such modules in the template would need a second start, and would change
  the order of the script's imports, so it was not built.
- SQLite writes a random number to each journal, so its executions share few runs.
- A start under the observer takes three times as long as without it, and each job has two: the template, and the audit's new process.
- A shell checker that loops over files repeats the tools for the unchanged ones. Sharing the results of single child processes would avoid that.
- Rounds are still divided into units by measured times, so two workers can return different units for one job.
