# The figures of the first release

These are the measurements of 0a65bac, with one execution per job, no restarts and no tests of fixes.

## Performance on one machine

All figures are from an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, with `ext4-ordered`, 4 KiB
sectors and the default budgets. Cluster performance covers real machines.

### A night

A generated night has 300 traces and about 3 GiB of data. None of these seeds was tuned on.
Time runs from the first submission to the last report, with no cached result, and the cluster has three coordinators
and 32 workers. Every report was checked against the night's manifest. Ranges are of three runs, at commit `ef52dbc`:

```sh
make build
TMPDIR=/dev/shm bench/machine.sh prepare /tmp/night 61
bench/machine.sh check /tmp/night
bench/machine.sh cluster /tmp/night
```

| seed | record, one run | `check` | core-seconds | `submit` | core-seconds | resubmit | jobs with unexplorable states | of those, over the tally budget |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 61 | 16.2 s | 9.5 to 9.7 s | 131 to 136 | 10.1 to 10.6 s | 133 to 142 | 0.3 s | 7 | 1 |
| 62 | 12.6 s | 3.3 s | 92 to 94 | 4.4 to 4.6 s | 101 to 103 | 0.3 to 0.4 s | 4 | 0 |
| 63 | 9.8 s | 7.9 to 8.9 s | 117 to 121 | 8.6 to 9.1 s | 118 to 126 | 0.3 s | 8 | 1 |
| 64 | 12.0 s | 3.0 to 3.4 s | 82 to 83 | 4.1 to 4.4 s | 92 to 95 | 0.3 s | 5 | 0 |

Core-seconds are the sum of the jobs' `cpu_seconds`. 98% of the jobs have no unexplorable state. The others
checksum many unsynced sectors (run budget) or exceed the tally budget. The two slower nights each have a job
that exhausts the tally budget, in rounds that follow each other. A `check` whose body is one expensive task can also set a night's time.

The generator's data comes from `io.pattern`, which a trace stores by reference, so a night's traces take about 6 MB.
Other data is stored compressed, and adds its upload.

### Roofline

Unit costs are from `go run ./bench/stages -unit-costs`, with all 32 cores busy; those of a subproblem and of a process start are
estimates. Seed 1 was tuned on, and seed 51 was not. Times are medians of three runs at commit `ade570a`.

| work | unit cost | seed 1 | core-seconds | seed 51 | core-seconds |
| --- | --- | --- | --- | --- | --- |
| generate the data, for the exploration and for the audit | 0.86 s per GiB | 6.3 GiB | 5.4 | 7.3 GiB | 6.3 |
| runs of tasks, each one sector through the target's client and server | 1.2 µs | 6.10 million | 7.3 | 8.25 million | 9.9 |
| stored sectors that the audit reads | 1.2 µs | 5.44 million | 6.5 | 6.71 million | 8.0 |
| absent sectors that the audit reads | 0.47 µs | 2.13 million | 1.0 | 1.97 million | 0.9 |
| subproblems of the tally | 4 µs | 339,000 | 1.4 | 81,000 | 0.3 |
| start the target | 1.3 ms | 600 | 0.8 | 600 | 0.8 |
| sum | | 0.70 s | 22.4 | 0.82 s | 26.2 |
| `check` | | 2.39 s | 65 | 3.78 s | 101 |
| ratio | | 3.4 | 2.9 | 4.6 | 3.9 |

The goal of 3 times is met only by seed 1's core-seconds. The profile of the remainder is flat; it includes formulas, page faults and
two target processes per job that each load the trace. With the unit costs of one core on an idle machine, the sums are less than half as large.

### Small and large jobs

`TMPDIR=/dev/shm bench/machine.sh sizes DIRECTORY`, one run at commit `40ecd20`. Memory is that of the largest process.

| workload in `bench/sizes/` | states | record | memory | `check` | core-seconds | memory |
| --- | --- | --- | --- | --- | --- | --- |
| about 150 calls, 5 MiB, 8 ranks | 10^168 | 0.43 s | 42 MiB | 0.20 s | 0.23 | 41 MiB |
| 20,000 calls, 114 MiB, 16 ranks | 10^36 | 37 s | 0.7 GiB | 6.0 s | 29 | 0.6 GiB |
| checkpoints of 256 ranks, 1 GiB | 10^12390 | 39 s | 4.8 GiB | 13.0 s | 89 | 1.9 GiB |
| 256 ranks, 1 GiB, a missing `fsync` | 10^84070 | 14 s | 6.1 GiB | 11.2 s | 32 | 1.4 GiB |

At the largest usual size, 256 MiB, the largest process of a job has about 0.6 GiB. Both 1 GiB jobs also finish on a cluster
with the default `--memory-limit` of 2 GiB, where the worker itself takes up to another 0.9 GiB; much larger traces need a
higher limit. Recording needs 5 to 6 times the data in memory. The worst growth is the total of many ranks that sync
without barriers; see counting.

### Against replaying every image

`bench/baseline/run.sh bin` checks three workloads of 1.1 to 1.8 million states. The commit tagged `baseline` replays
each distinct image, and gives the same counts. Three alternating runs:

| commit | wall time | core-seconds |
| --- | --- | --- |
| `baseline` | 19.6, 23.4, 25.9 s | 480 to 555 |
| `40ecd20` | 0.064, 0.086, 0.089 s | 0.14 to 0.18 |

## Cluster performance

| figure | goal | measured | met |
| --- | --- | --- | --- |
| ten nights on 1,000 workers, with workers dying | 180 s | 19.6 to 24.0 s; 99% of the reports after 8 s | yes |
| efficiency from 32 to 500 workers | 80% | 80.3%; 69% just after 500 other workers were lost | with no margin |
| duplicate replays on 500 workers | 2% | 1.1%; 13.7% with the shared table off | yes |
| a skewed job's time against its work divided by 32 cores | 1.25 | 1.24 to 1.26 | with no margin |
| 150-call jobs within 5 s, during a night and worker deaths | 99% | 100%, 91% and 99.5% on three nights | on two of three |

### Method

The figures are from commit `0ed8c74`, on AMD EPYC virtual machines with 4 GiB per core: three coordinators with 8 cores, one
machine with 8 cores for all submitters, 995 one-core workers, and 5 more one-slot workers on a 5-core machine. Traffic passes through
user-space tunnels that use the machines' own cores, so it is slower than on a real network, and processor
speed differs by up to a factor of 2 between machines.

`bench/cluster` produces each figure on any cluster. The nights have the seeds 301 to 310, which were not tuned on:

```sh
make build && go build -o bin/ ./bench/cluster ./bench/night/cmd/night
for seed in $(seq 301 310); do
    bin/night generate --seed $seed nights/$seed
    bin/crashcut record nights/$seed --output-directory nights/$seed
done
bench="bin/cluster --config credentials/client.json --authority credentials/authority.json --target bin/stripefs"
```

Every run makes new builds by appending random bytes to the target, and binds the traces to them, so no build, trace or
result is cached. Each submitter has its own credential and connections. A job's cost is its number of events; `crashcut submit` also weighs
data and checksums, and so orders a batch differently. Time runs from the first upload to
the last report. A run fails unless every job is complete, every class engine verdict agrees with the night's
manifest, at most 4% of the jobs have unexplorable states, and all copies of a trace have identical states and findings.
Two runs failed the 4% rule, as noted below, and none failed another. `--fault-command` takes a shell command that kills one
worker; in these runs a timer on the machines killed one worker every 4 s, which is 1.5% a minute, and restarted it after 20 s.

### Ten nights

```sh
$bench nights nights/*
```

3,000 distinct traces (55 MB) and 40 builds (11 MB each) come from 40 submitters. 60 jobs have unexplorable states, and the
work is about 1,400 core-seconds. Four or five workers are down at any time.

| run | deaths | all acknowledged | 99% reported | all reported |
| --- | --- | --- | --- | --- |
| 1 | 6 | 4.7 s | 7.7 s | 24.0 s |
| 2 | 5 | 3.6 s | 7.9 s | 19.6 s |
| 3 | 6 | 4.7 s | 7.9 s | 21.3 s |

The last reports are those of a few jobs with a long serial part: the rounds of a hard tally, or a `check` whose
body is one expensive task.

| coordinator, largest of the three runs | cores, mean and peak | memory | received, total and peak | sent, total and peak |
| --- | --- | --- | --- | --- |
| leader | 1.5, 3.1 | 697 MB | 0.7 GB, 217 MB/s | 1.3 GB, 324 MB/s |
| follower | 0.8, 3.0 | 572 MB | 0.7 GB, 192 MB/s | 0.9 GB, 320 MB/s |

The network figures sum all interfaces of the machine, so they count tunneled traffic at least twice. Workers
downloaded 0.3 GB from the coordinators and 11 to 14 GB from each other.

#### With data that does not compress

A trace stores `io.pattern` by reference. To send the data itself, reverse it before recording:

```sh
sed -i -E 's/(return io\.pattern\(.*\))$/\1[::-1]/' nights/*/*.star
```

Ten such nights (seeds 201 to 210) have 37 GiB. Ten machines ran `crashcut submit` against three coordinators with 4 cores,
30 storage nodes and 128 workers, with one build, at commit `62211ba`. In one run, all jobs were acknowledged
after 74 s and reported after 118 s. 58 had unexplorable states, and 13 of those were in one night, which is 4.3% of it. One machine
uploads 55 to 70 MB/s, with or without storage nodes.

### Efficiency

```sh
$bench efficiency nights/* --copies 20 --workers 32,500
```

Each size runs the same 60,000 jobs, of which 1,200 have unexplorable states. Efficiency is the ratio of jobs per
worker-second. The coordinators need `--maximum-active-jobs` and `--maximum-retained-jobs` of 200,000. The command drains the
other workers; for these figures, one run each, the cluster had only the workers in use.

| workers | all acknowledged | all reported | core-seconds | slot-seconds waiting for blobs | efficiency |
| --- | --- | --- | --- | --- | --- |
| 32 | 26 s | 728.7 s | 19,705 | 706 | |
| 500 | 27 s | 58.1 s | 21,488 | 1,734 | 80.3% |
| 500, seconds after 500 others were lost | 41 s | 67.6 s | 22,092 | 5,351 | 69% |

On 500 workers the same jobs took 9% more processor time, the first builds arrive after about 2 s, and the last jobs leave most workers
idle for 2 s. In the last row, storage nodes still named lost workers as sources of blobs, and 1,300 transfers failed and were repeated.

The leader used 3.2 of its 8 cores and 1.5 GB, and committed up to 3,400 units a second. 500 workers need about 1,100 jobs a
second. Coordinators with 4 cores reached about 750 before the queues were tuned, and were not measured since.

### Shared hashing

```sh
$bench duplicates nights/101/s101-{031,076,107}-*.trace --builds 16 --developers 16 --copies 12 --state-budget 200000
```

With three traces of seed 101, the explicit engine judges 200,000 states in each of 36 jobs on 500 workers. They hold 4,537,956 distinct
images, and all 36 jobs have further states that are unexplorable. The table was tuned on these traces. One run each:

| shared table | replays | duplicates | core-seconds | time |
| --- | --- | --- | --- | --- |
| on | 4,589,598 | 1.1% | 1,681 | 10.3 s |
| off | 5,257,332 | 13.7% | 1,660 | 7.9 s |

The table costs time here: an image takes a third of a millisecond, and its shards are busy one-core workers.

### Skew

```sh
bin/crashcut record bench/skew --output-directory skew
$bench skew skew/skewed.trace --engine explicit --state-budget 10000000
```

One of this job's 32 subtrees has 128 times the states of each other one, and no state is unexplorable. On 32 workers it has 1,069 units
and 544 to 560 core-seconds. Three runs took 21.4 to 21.9 s, upload included: 1.24, 1.25 and 1.26 times the work divided by the cores.
The slots are occupied 92% of the time; the work omits the worker's other threads and the tunnel. On one machine,
`bench/skew/run.sh bin cluster` gives 1.15 to 1.17.

The class engine spreads one job less well. A hard total of 256 ranks takes about twice its work divided by the cores.

### Small jobs under load

```sh
$bench latency nights/301 --interval 20ms
```

While the batch uploads its 40 builds and runs, ten other developers submit 50 jobs of 125 to 175 calls a second, taken from the same
nights. A job's time includes its upload, and for each developer's first jobs the upload of a new build. One run each:

| batch on 1,000 workers | deaths | small jobs | within 5 s | median | 99th percentile |
| --- | --- | --- | --- | --- | --- |
| night 301 | 2 | 215 | 100% | 1.5 s | 4.2 s |
| night 302 | 2 | 231 | 90.9% | 2.1 s | 9.2 s |
| night 303 | 0 | 214 | 99.5% | 1.6 s | 4.5 s |
| all ten nights | 7 | 567 | 90.1% | 2.6 s | 8.1 s |

In night 302, three of the 30 small workloads checksum unsynced data. They need 5 to 6 core-seconds, mostly serial, and exceed the run
budget, so that run failed the 4% rule. With ten nights, the slow jobs that were inspected waited 4 s for the upload of their build, which shared
one machine's link with 49 others.

On 32 busy workers, with two nights and a leader that was cut off, all 196 small jobs took at most 2.7 s (commit `e792d8d`, 10 jobs a second).

## Fault runs

No run has a violation. The local runs are on a 32-core AMD EPYC machine with other work; the load average was 35 to 147
during those of `ef52dbc`.

| run | arguments of `faults local` |
| --- | --- |
| default | none |
| upgrade | `--upgrade --count 100 --developers 1`, from `496d56e` |
| five | `--seed 14 --coordinators 5 --storage-nodes 2 --count 100 --cores 6` |
| retention | `--seed 15 --retention 20s --count 100 --cores 6`; 1,567 jobs expired |

The real machines ran an earlier build. They are one-core virtual machines with 4 GiB, whose
speed varies by up to a factor of 2: 3 coordinators, 19 workers and a client. Their faults were a power loss of each
coordinator, of all coordinators and of all nodes; two-way and one-way partitions; a paused worker; ten times the
admission limit; and a leader destroyed for good and replaced.

| figure | goal | default | upgrade | five | retention | real machines |
| --- | --- | --- | --- | --- | --- | --- |
| commit | | `ef52dbc` | `ef52dbc` | `00347e5` | `00347e5` | |
| faults | | 26 | 3 | 33 | 23 | |
| jobs acknowledged | | 3,181 | 680 | 2,170 | 1,997 | 3,187 |
| jobs resumed | | 1 | 42 | 1 | 2 | |
| submissions refused | | 27,399 | 1,682 | 19,578 | 7,708 | 3,940 |
| reads answered | | 18,005 | 5,129 | 16,600 | 16,436 | 19,736 |
| witnesses replayed | | 76 | 33 | 56 | 54 | 101 |
| committed units run again | 0 | 0 | 0 | 0 | 0 | 0 |
| pause after leader loss, median | | 1.7 s | | 1.2 s | 1.4 s | 2.0 s |
| the same, maximum | 5 s | 4.2 s | | 2.9 s | 2.5 s | **15.6 s** (see below) |
| work lost per worker death, mean | | 0.6 s | 2.0 s | 0.4 s | 0.4 s | 1.1 s |
| the same, maximum | 5 s | 3.8 s | **14.0 s** | 1.5 s | 1.2 s | 4.0 s |
| unit duration, 99th percentile | | 2.7 s | 6.0 s | 1.8 s | 2.0 s | |
| longest unit | 5 s | **12.2 s** | **30.9 s** | **9.1 s** | **6.9 s** | **14.2 s** |

The pause lasts until a unit has been committed and one has been granted. Lost work and units are wall time on one
slot, with waits for blobs. A death during one of the longest units loses more than the goal. The upgrade's figures
include the units of the earlier release.

The 15.6 s are from a build whose leader flooded a returning follower. With
that fixed, the same partitions gave a pause of 1.5 s, and no coordinator used more than 190 MiB. That second run had
1,434 jobs and a power loss of all coordinators; it was stopped with 37 unfinished, before its witnesses were replayed.

At `c26253c`, three power losses of all coordinators, one of a single coordinator and one of a machine with eight workers gave no
violation in 733 jobs on real machines.

As a control, coordinators built without `fsync` in their log failed `durability` and `linearizability` after one
power loss of all three.

While a storage node answers but cannot reach the others, or for a minute after a replacement if another node is
silent too, each upload can take several seconds longer.

## Hard counts

Whole jobs, exploration included, on 32 idle cores of an AMD EPYC virtual machine, with `ext4-ordered` and 4 KiB sectors.
Each figure is the range of six runs of `go run ./bench/counting -target bin/stripefs TRACE...`.

| input | ranks | units | core-seconds | longest chain | wall time | over the budget |
| --- | --- | --- | --- | --- | --- | --- |
| `bench/counting/record_count.star` (2,000 calls, 128 MiB) | 16 | 4 | 2.3 to 3.5 | 1.5 to 2.2 s | 1.5 to 2.2 s | |
| | 24 | 15 | 3.1 to 3.6 | 1.9 to 2.2 s | 1.9 to 2.3 s | |
| | 32 | 68 | 45 to 52 | 5.2 to 5.9 s | 5.8 to 6.7 s | 4 × 10^-18 of the states |
| `bench/counting/append_log.star` (only a total) | 64 | 12 | 3.9 to 5.1 | 1.4 to 1.9 s | 1.5 to 2.0 s | |
| | 128 | 111 | 36 to 43 | 3.5 to 4.4 s | 4.2 to 5.2 s | |
| | 256 | 1,079 | 327 to 368 | 7.9 to 9.5 s | 19 to 23 s | |

In one process on a loaded machine, such a total takes 3 s, 31 s and 190 s at 64, 128 and 256 ranks. In 40 nights of 300 traces
(`go run ./bench/night/cmd/night generate --seed N DIR`, seeds 41 to 80), 12 jobs were over the budget.

## Coordinator throughput

```sh
GOMAXPROCS=6 go test ./internal/cluster/coordinator -run '^$' -bench TenNights -benchtime 1x
```

This runs three coordinators, 1,000 synthetic workers and 100 developers in one process, over TLS and on a real
disk. There are 3,000 jobs with 63,000 units, every count has 12,000 digits, and every result is checked. The
figures are from three runs on a 32-core AMD EPYC machine with a load average of 60 to 70 from other work.

| figure | runs |
| --- | --- |
| units committed per second, with no work per unit | 1,958; 2,478; 2,265 |
| longest pause in progress when the leader stops answering at full load | 3.5; 2.1; 1.6 s |
| units that ran twice because of that failover | 0; 0; 0 |

`go test ./internal/cluster/coordinator -run 'TestSimulation$' -seeds 1000` runs the replication, ledger and scheduler
code in virtual time under seeded faults, and checks each promise; `-first-seed N -seeds 1` repeats one seed.

## Models against real file systems

`test/conformance` runs random sequences of 3 to 10 calls on loop-mounted file
systems, with forced write-backs of single pages and forced journal commits. It copies the mounted
volume, mounts the copy, and requires that the model permits what it finds. It needs root and the
Debian packages `e2fsprogs`, `xfsprogs` and `btrfs-progs`, and otherwise skips with the reason.

```sh
sudo go test -v -timeout 0 ./test/conformance -sequences 8000
```

On Linux 7.3, with seeds from 0:

| file system | model | sequences | forbidden by its model | forbidden by `ext4-journal` |
| --- | --- | --- | --- | --- |
| ext4, `data=journal` | `ext4-journal` | 8,000 | 0 | 0 |
| ext4, `data=ordered` | `ext4-ordered` | 8,000 | 0 | 1,332 |
| ext4, `data=writeback` | `ext4-writeback` | 8,000 | 0 | 1,434 |
| XFS | `ext4-ordered` | 8,000 | 0 | 1,383 |
| btrfs | `btrfs` | 72,000 | 0 | 11,406 |

The rules of `btrfs` were fitted to ten results among the seeds below 48,000, which the test always
repeats. The other 24,000 seeds ran only afterwards. Rarer results may still be missing from the model.

The last column shows that the test does observe reorderings. It does not try
torn sectors, crashes during a call or concurrent calls, and it never shows that a permitted state
really occurs. Stale data in appends rests on the manual page alone.

The same package has 19 litmus tests, each with the exact set of models that permit its result.
They include the four in Ferrite's repository: prefix append, two appends, create via rename and
replace via rename. All four break in every model but `ext4-journal`.

| rule | source |
| --- | --- |
| stale data | ext4(5), `data=writeback`: old data can appear in files after journal recovery |
| btrfs persists single inodes ahead of other changes | btrfs(5), `treelog` and `flushoncommit`; the test above |
| a synced file can lose its name in `unordered` and `posix` | fsync(2): the directory needs its own `fsync` |
| `posix` splits a rename | Ferrite (ASPLOS 2016): POSIX does not define the results of a crash. The split is this project's conservative choice |

## Traced programs

`examples/programs/record.sh PROGRAM VARIANT OUTPUT.trace` records one example, with `crashcut` on `PATH`.
The results are for Debian 12's packages and `ext4-ordered`.

| example | states | failed | findings |
| --- | --- | --- | --- |
| `sed in-place` | 28 | 11 | the rename persists before the data |
| `sed synced` | 17 | 0 | |
| `sqlite OFF` | 69,600 | 53,820 | 3: two corrupt the database, one loses the commit |
| `sqlite FULL` | 4,509 | 1 | the journal's unlink is not durable at the commit, which is then rolled back |
| `sqlite EXTRA` | 4,509 | 0 | |
| `sqlite WAL` (add `--exclude '*-shm'`) | 264 | 0 | |
| `git default` (`add` and `commit`) | 10,311,840 | 10,307,232 | 4: objects, the index and the branch get their names before their data; the branch's rename is not durable |
| `git fsync-all` | 352 | 64 | the branch's rename is not durable |

### Comparison with ALICE

ALICE (OSDI 2014) counts vulnerable source lines in the versions of 2014, with its own workloads and checkers. The
explanations follow from the models; ALICE was not run on these examples.

| program | ALICE: weakest model / ext4 ordered | here | explanation |
| --- | --- | --- | --- |
| SQLite, rollback journal | 1 / 1 | 1 with `FULL` | Equal. `EXTRA` adds the directory sync that removes it, and `OFF` gives up the guarantee |
| SQLite, WAL | 0 / 0 | 0 | Equal |
| Git | 9 / 2 | 4, or 1 with `core.fsync=all` | `ext4-ordered` here does not order data before a later name, so it has three findings that a model with that rule lacks. It does order names among themselves, which a weakest model does not. Findings here are grouped by call and exit status, not by source line |
| `sed -i` | not listed | 1 | The replace-via-rename pattern |

### On a real file system

`examples/programs/crash-on-ext4.sh PROGRAM VARIANT [commit]` runs an example on a loop-mounted ext4, copies the
device without unmounting it, and runs the checker on the copy. It needs root. Each result occurred in three of three runs on Linux 7.3.

| arguments | result |
| --- | --- |
| `sqlite FULL` | the committed transaction is rolled back |
| `git default commit` | an object file is empty |
| `git fsync-all` | the commit is lost |
| `sqlite EXTRA`, `sqlite WAL`, `sed synced` | pass |
| `sed in-place commit` | passes; with `MOUNT_OPTIONS=noauto_da_alloc` the file is empty |

ext4 starts writing a file back when it replaces another, which hides the `sed` finding in this small case. That is not a guarantee, so the model does not rely on it.

### Several servers

`examples/programs/stripefs/record.sh examples/programs/stripefs/replace.star OUTPUT.trace` traces stripefs's twelve
processes with the SDK's tracing off. It gives the same finding and the same 35 failed states as `crashcut check` on
the script. It has 219 states instead of 216, because it includes the start of the servers.

## Speed

`make build && bench/images/run.sh bin` prints the explicit engine's whole images per core-second.

| trace | goal | median | range of three runs |
| --- | --- | --- | --- |
| `sqlite OFF` with `/bin/true` as the checker | 400 | 764 | 754 to 767 |
| stripefs, 30 calls, with `fsync` (`bench/images/synced.star`) | 5,000, not met | 3,738 | 3,681 to 3,850 |
| stripefs, 30 calls, without it (`bench/images/unsynced.star`) | 5,000, not met | 3,115 | 2,948 to 3,238 |

The script divides `replay_count` by the user and system time of `crashcut check` and all its children, with 6 cores
and a budget of 100,000 states. That count includes images that two units both replay, about 1% on the SQLite trace.
The figures are from an otherwise idle 32-core AMD EPYC. At a load of 50 to 120, the checker's figure was 260 to 520.
Three quarters of its time is the start of the checker's process.
