# The speed of a night on one machine

All runs: `crashcut check` of the 300 traces of generator seed 1 (3.2 GiB, 3.0 million graph nodes) on 32 quiet cores.
Seed 1 is the only night that was tuned on; `docs/performance.md` has the figures of others. Four of its jobs have
unexplorable states, in every row. Pairs of commits were timed alternately, three runs each.

## Attempts

| change | wall time before | after | core-seconds before | after |
| --- | --- | --- | --- | --- |
| first run of the class engine (one run, busy machine) | | 185 s | | 438 |
| budget by source line, one core and a heap floor for the target (`class-engine.md`, item 4) | | 15.9 to 17.2 s | | 173 to 192 |
| most persisted value first (item 5), with the tally's changes of that time; not timed as a pair | | 11.2 to 14.2 s | | 149 to 193 |
| the check shares pattern bytes with the trace | 11.2 to 14.2 s | 13.5 to 14.2 s | 149 to 193 | 164 to 185 |
| the target's heap on huge pages | 9.9 to 10.0 s | 9.0 to 9.3 s | 137 to 143 | 120 to 139 |
| shards and a join unit | 8.3 to 9.3 s | 7.6 to 7.8 s | 118 to 132 | 147 to 151 |

- *Shared pattern bytes* showed no gain in time: the host was contended during that pair (up to 88 s of waiting for
  processors), and the same commit took 10.0 s in the next. It stays for its memory: 738 to 513 MB on the largest broken job, with other changes in between.
- *Huge pages.* The profile of one process was flat, with `memmove` on top at 11%, and hid that system time was 30% of the
  night. Go's heap gets huge pages only where the kernel gives them to everyone. Advising a large allocation and freeing
  it leaves the advice on the addresses that the heap uses next. System time fell from 41 to 20 s.
- *Shards* are a real trade-off: 13% less wall time for 21% more core-seconds, because each shard loads the trace twice and
  repeats recovery. The commit without them is `b0a01f9`. They stay because wall time is the first measure, and because a
  worker that dies then loses about 2 s instead of 8 to 12. The gain was smaller than the expected 40%: the largest job's
  total took 4.5 s after its shards, and is now counted beside them.
- Sharding by "the first round with enough tasks" was rejected as unsound. Shards prune differently, so they could
  disagree on the round. Ownership depends only on keys and indexes.

## The tail matters more than the mean

Other seeds had jobs that seed 1 lacks: a checksum over 14 or 15 unsynced sectors fits the run budget, and costs 3 s per
record. Such a job was one unit of 104 to 143 core-seconds, and set the time of ten nights on 1,000 workers (118 s, with
99% of the reports after 15.5 s).

1. An exploration now estimates the rest of a round of tasks, and asks for up to 64 shards. That fixed seed 7's job.
2. It did not fix seed 106's. Each of its tasks needed a few runs more than the budget, which ran out at a cheap line after
   the expensive one had finished. That blamed the wrong line, left states unexplorable, and switched splitting off. The
   budget is now charged to the line that spent it: the job has 66 units and no unexplorable state. Ten checksum jobs, with
   three of this kind, take 17 s together on a busy machine.

## One read per sector

At `496d56e` a profile of seed 1 had no peak. Of 93 s in one process, 40 went into formulas and runs for sectors, 23 into the
audit and 13 into four checksum jobs. The real night took 177 s on the same busy machine, a third of it in the kernel. Each sector ran
through the client four times (absent, short, zero, written) for the contract, and four more for each `expect` or `holds`.

Each row is one commit against its parent: median user seconds of three interleaved runs of `check -j 1` on every fourth
trace of seed 1. The machine was busy, and runs of one commit differ by up to 25%, so a gain below 1 s is not established.
The last column is what else was measured.

| change | before | after | also |
| --- | --- | --- | --- |
| find a conjunction through its last operand, not a global hash table | 27.3 | 26.6 | interning fell from 5.6% of the profile to 2% |
| keep the latest included event's vector clock beside the class | 26.6 | 26.2 | |
| resolve a sector in reused storage | 26.2 | 25.2 | |
| elements: one exploration of a sector's read for all tasks | 25.4 | 21.9 | 9.3 to 7.1 million runs |
| one query for all comparisons of a short range | 21.9 | 21.2 | two checksum jobs: 488,500 to 90,424 runs, with the row above |
| reuse the buffers of `read_file`, and copy only changed sectors | 21.2 | 20.4 | those two jobs: 3.8 to 2.2 s |
| four pattern words per iteration | 20.1 | 20.7 | the function alone: 3.3 to 5.0 GB/s |
| reuse the buffers of the long-read probes | 20.7 | 20.4 | |
| replace duplicate audit samples | 21.4 | 22.2 | 4,275 to about 4,820 replays a night |
| shard from 100,000 nodes instead of 30,000 | 22.2 | 20.3 | 372 to 306 units |
| huge pages for `check` itself | 20.3 | 20.7 | aimed at interrupts of 32 cores, 2% of that profile; `-j 1` cannot show it |
| assume a choice only when a later decision needs it | 17.8 | 17.7 | |
| test a sector's first match before comparing later writes | 17.7 | 17.3 | |
| start the target on one processor, with non-blocking input | 17.3 | 16.3 | small jobs: 17% fewer page faults, 27% fewer context switches |
| abandoned paths without decision diagrams | 16.4 | 14.3 | nine checksum jobs: 9.5 and 10.3 s to 6.0 and 6.1 s |
| huge pages for data beyond 768 MiB; shared vector clocks; messages in an array | 14.5 | 14.7 | they aim at `bench/sizes/`, where the profiles showed 25%, 5% and 10% |
| one failure text per segment | 4.8 | 4.7 | 77 small jobs under `strict`; no gain established |

The gap between 20.7 and 17.8 is the allocation-free read path of stripefs. The last five rows have two or three runs.

### What failed

- *Pacing the collector by what it scans* (`788aec8`), with 8 to 32 MiB of garbage instead of as much as the trace has data.
  Zeroing pages fell from 20% to 11% of a profile on the busy machine, which looked like a gain. In the two quiet runs of four, seed 45
  took 76.2 and 77.1 s of user time with it and 72.3 and 71.8 s with the old allowance, for 0.8 s less system time. Removed.
- *Elements changed findings.* The element merges "absent", "short" and "zero" into one guard. The failing states were
  equal, but a cause is the first that the solver finds in a class: on `btrfs` under `strict`, 3 of 77 jobs had other finding
  IDs. A failing sector is now explored again through its own disk calls, and the causal contract reads directly.
- *Fewer shards left more states unexplorable* in one checksum job of five nights, because each shard has its own run budget. A trace
  that exhausts the budget now gets its former shards.
- *Abandoned paths as nested disjunctions* kept implied literals, and the tally of a 64-rank job of seed 47 then counted fewer states within
  its budget. One flat conjunction is as fast, and gives the tally the same subproblems as the decision diagrams did.
- *Ordering jobs by events plus sectors* instead of events. A simulation of five nights gained nothing (4.97 s on average before, 4.99 s after). The
  tail is the checksum jobs, which look small in any header.
- *Deciding a run of sectors at once* was rejected on paper: mixed results of a long read would be inferred, not run through the client.
- *Generating pattern bytes on first read* needs every reader of `Call.Data` to ask for them, other teams' oracles included.

A shard per 70,000 nodes instead of 50,000, with the unsharded limit at 140,000, took seed 45 from 76.2 and 77.1 s of user time to 71.7 and 70.3 s.
The limit stays at 100,000, so that a unit stays below 5 s on a worker of half this speed.

### All changes together

On 32 quiet cores, three alternating runs of `496d56e` and `5e1bf90`. The latter also has a faster stripefs and the first changes to the tally.

| seed | wall time before | after | core-seconds before | after |
| --- | --- | --- | --- | --- |
| 1 | 6.9 to 7.8 s | 3.2 s | 119 to 141 | 69 to 70 |
| 47, not tuned on | 23.8 to 27.4 s | 9.4 to 10.7 s | 263 to 290 | 184 to 199 |
| 48, not tuned on | 16.1 to 17.7 s | 5.2 to 6.1 s | 210 to 227 | 99 to 102 |

Two jobs over the tally budget take 106 to 118 of the core-seconds of seed 47.

### Results are unchanged

Complete reports of seeds 1, 7, 42, 44 and 45 were compared with those of `496d56e`. All counts and finding IDs are equal. Ten of the 1,500
jobs show another witness, because it depends on the order of terms. So do a few of 77 small jobs under three other models and three other contracts,
again with equal counts and IDs.
Jobs that exceed the tally budget, as in seeds 47 and 48, have other unexplorable states.

## Keeping 32 cores busy

A timeline of seed 1's units showed three losses: checksum jobs of 1 to 1.6 s that started near the end, one unsharded job of
98,701 nodes that ran for the whole night, and slots whose unit waited for a thread to wake up. The changes were timed
alternately in two groups of three. The host was contended in both, so a change's own evidence is a count or a simulation.

| change | own evidence | wall time of seed 1, by group |
| --- | --- | --- |
| a timer slack of 2 ms for targets | 100 smallest jobs: 63,000 to 65,000 context switches before, 34,000 to 38,000 after | 4.09 to 4.35 s before, |
| one garbage collection in `heap.Prepare`, a heap floor for `check`, and no cached graph after the join | the same jobs: 288,000 to 296,000 page faults before, 248,000 to 252,000 after | 2.72 to 3.17 s after |
| a cost estimate from events, data and checksums | simulated seeds 1, 44, 45 and 49: 2.77, 2.62, 2.88 and 2.68 s before, 2.35, 2.20, 2.62 and 2.11 s after | |
| calls on the unit's thread, with a blocking pipe | none established | 2.71 to 3.84 s before, |
| no clearing of payload memory | none established in time; it removes one pass over the data | 2.58 to 3.22 s after |
| the first audit samples during the exploration | the longest unit: 2.60 to 2.23 s in the quietest pair | |

The simulation used a checksum factor of 8. The factor became 16 with the second group, because a job of 1.6 s still started
after 0.7 s. In some runs, `check` had also cleared 752 MiB on small pages before its first unit.

All changes together, three alternating runs of `00347e5` and `ade570a` on a quiet host:

| seed | wall time before | after | core-seconds before | after |
| --- | --- | --- | --- | --- |
| 1 | 3.15 to 3.50 s | 2.29 to 2.59 s | 68 to 77 | 63 to 70 |
| 45, used for the cost weights | 3.45 to 3.91 s | 2.71 to 3.05 s | 85 to 87 | 78 to 88 |
| 51, not tuned on | 4.29 to 5.05 s | 3.70 to 3.88 s | 100 to 105 | 100 to 105 |
| 52, not tuned on | 6.80 to 8.00 s | 7.15 to 8.15 s | 81 to 87 | 79 to 89 |

The reports of seeds 1, 44, 45, 47, 49, 51 and 52 are equal before and after, including witnesses and the counts of runs and replays.

Seed 52 gains nothing. One unit, `s52-019-scr-no_sync`, takes 7 s for only 68,000 runs, and does not ask for shards.
Its script computes checksums; the cause was not profiled.

### What failed

- *More slots than cores.* 35 slots took 2.51 to 2.85 s and 40 took 2.74 to 3.26 s, against 2.58 to 2.74 s with 32. About a tenth of the
  cores' time is idle, but the longest unit already lasts nearly the whole night.
- *Other heap sizes in the target.* A floor of 12 MiB took 2.56 to 2.74 s, one of 64 MiB 2.44 to 2.65 s, and `GOGC=50` 2.74 to 2.81 s,
  against 2.50 to 2.72 s. `GOMAXPROCS=12` for `check` took 2.62 to 2.81 s.
- *Profile-guided optimization* gave `bench/stages` 1% in one pair of runs, and lost in the other.
- *Sharding smaller jobs* and *reusing targets between jobs* were not built. The first changes the audit's sample, and the second
  its independence.

### Roofline

Unit costs are from `bench/stages -unit-costs`, as the median of 32 concurrent copies; those of one copy on the idle machine are
in parentheses. The costs of a subproblem (`counting.md`) and of a process start are earlier estimates.

| work | unit cost | seed 1 | core-seconds | seed 51 | core-seconds |
| --- | --- | --- | --- | --- | --- |
| generate the data twice | 0.86 (0.28) s per GiB | 6.3 GiB | 5.4 | 7.3 GiB | 6.3 |
| runs | 1.2 (0.52) µs | 6.10 million | 7.3 | 8.25 million | 9.9 |
| stored sectors that the audit reads | 1.2 (0.52) µs | 5.44 million | 6.5 | 6.71 million | 8.0 |
| absent sectors that the audit reads | 0.47 (0.34) µs | 2.13 million | 1.0 | 1.97 million | 0.9 |
| subproblems of the whole tally | 4 µs | 339,000 | 1.4 | 81,000 | 0.3 |
| start the target | 1.3 ms | 600 | 0.8 | 600 | 0.8 |
| sum | | | 22.4 (10.7) | | 26.2 (11.6) |
| median of `check` | | 2.39 s | 65 | 3.78 s | 101 |
| ratio, with the sum divided by 32 for wall time | | 3.4 | 2.9 | 4.6 | 3.9 |

The goal of 3 times in wall time is missed. Seed 1's 65 core-seconds alone fill 32 cores for 2.04 s, and their profile is flat.

## Several executions, lazy checks and tested fixes

At `5c9426d`, seed 1 of the current generator took 38.4 s and 1,049 core-seconds on 32 quiet cores (one run, under `perf`).
The cores were 85% busy, so a better order of units could gain at most 6 s. The goal of 8 s needs a quarter of the work.

| stage | share of the profile |
| --- | --- |
| exploration | 39%, of which lazy checks are 24 points, and their solver queries 13 |
| whole images of the audit | 18% |
| explanation | 10% |
| tally | 10% |
| opening the trace in targets | 7% |
| life-cycle search | 5% |

Across those stages, the kernel spent 10% on clearing pages. Five jobs took 415 core-seconds, and the 250 cheapest 249.

Each row below is one run of one job on a busy machine, in core-seconds. Such runs differ by 20% or more.
The counts and findings of these jobs are equal before and after, and so are those of every eighth job.

| change | job | before | after |
| --- | --- | --- | --- |
| search only class-changing nodes for an order conflict, and skip decided terms in the copy for bisection; timed together | `s1-125` | 41.6 | 29.2 |
| | `s1-166`, whose profile showed only the first | 9.0 | 6.1 |
| | `s1-171`, whose profile showed only the second | 46.6 | 37.9 |
| look for a stored checksum at the ends of pieces first | `s1-224` | 21.5 | 6.4 |
| test eight bytes at a time for ASCII; 6% of the job's profile, but no gain established (the later run was under `perf`) | `s1-212` | 81.2 | 99.1 |
| stop at the first preferred operand; 8% of the job's profile, the rest is noise (the earlier run was under `perf`) | `s1-024` | 102.7 | 73.2 |

All changes together took seed 83, which was not tuned on, from 29.6 s and 810 core-seconds at `59f84b0` to 25.8 s and 713. That is one pair
of runs, and the host was more contended in the first (56 against 29 s of waiting for processors). 40 of the 97 core-seconds are system time,
which no change aims at. The states and findings of all 300 jobs are equal, and one job has unexplorable states. Recording took 27.4 s.

Two guesses were wrong: extracting and hashing an execution in each unit is not among the profile's entries above 2.7%, and serial jobs
do not set the wall time of this seed. What remains is repeated work. Each execution has its own exploration, 16 audit samples and tally budget,
and so, without the tally, has each execution of a tested fix. The roofline was not recomputed for this work.

## Not tried

Every job starts two targets, and each shard loads the whole trace twice: a night touches 24 GiB for 3.2 GiB of data. Jobs of 1 GiB spend half
their time on that. One request for all audit samples would save most wake-ups of Go's monitor thread, 2% of a night.

## Against the first release
Seed 84, three alternating runs on 32 idle cores, each commit with its own generator, so the nights differ. 0a65bac checks in 2.4 to
3.4 s (68 to 94 core-seconds) and records in 8.3 to 10.3 s. ddc1aab checks in 38.5 to 42.9 s (855 to 964) and records in 11.1 to 11.8 s.
