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

## Not tried

Every job starts two targets, and each shard loads the whole trace twice: a night touches 24 GiB for 3.2 GiB of data. Jobs of 1 GiB spend half
their time on that. One request for all audit samples would save most wake-ups of Go's monitor thread, 2% of a night.
