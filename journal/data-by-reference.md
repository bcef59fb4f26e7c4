# Data by reference

## Problem

A night has about 4 GiB of data and allocated 645 GiB. With tiny transfers, the same scripts cost half. The goals were 80 GiB, 0.7 of the
core-seconds, and a job of 10 GiB in 2 GiB per worker. All three are missed.

## Method

Allocations are Go's samples of all processes, which a patched runtime appends to one file, so killed processes count too. Times are
user and system seconds of `bench/counting -reuse`. Both builds of a row ran at the same time, once, on a loaded machine. One job varies by
up to 15% between such runs. "Before" is the same commit with the changes of this page reverted.

| input | core-seconds | allocated, GiB | critical path, s | largest process, GiB |
|---|---|---|---|---|
| every third job of the coordinated night 72777, which was not tuned on | 532 → 499 | 254 → 193 | | |
| `checkpoint_10gib.star` at a tenth of its bytes, which was | 294 → 231 | 157 → 102 | 79 → 62 | 5.9 → 4.1 |

## Where the bytes were

This is a profile of 72 jobs of the night 72001, before any change. No function had more than 3% of the time.

| allocation | % of the bytes | | resource | % of the time |
|---|---|---|---|---|
| requests of writes, and their envelopes | 19 | | allocation, with its faults and clearing | 19 |
| buffers, responses and results of reads | 16 | | page faults | 10 |
| patterns, in scripts and open traces | 12 | | copying | 10 |
| the oracle's copies of expected data | 6 | | comparing and hashing | 5 |
| graphs, images, guards and other small objects | most of the rest | | background collector | 4 |

The wrong guess was that the copies are most of what grows with the bytes. Removing a quarter of the allocation saved 6% of the time.
Each sector still runs through the client, the solver's tables and several graphs.

## Changes

Shares are of that profile, or of the named job. A share is what the replaced code cost, and so bounds the gain.
The first two rows are separate runs under the profiler, and each includes the other's change.

| change | share or gain |
|---|---|
| the test for a wrong read takes one decision for all sectors, not one for each | 72001-209: 139 → 63 core-seconds |
| disks in memory and signatures locate bytes in a pattern that is still in memory (`pattern.CloneBytes`, `HashBytes`); reads that are only compared reuse their memory | 72001-030: 90 → 63 core-seconds |
| both, on 38 jobs of the night 72002 | 134 → 132 core-seconds |
| servers that end together receive their requests in one `payload.Arena` | 3 jobs that write much: 158 → 146 core-seconds; 23 others: 94 → 96 |
| expected data is a `payload.Overlay` of the writes | 3% of the bytes |
| production envelopes carry a write as pieces, and are decoded in place | 4% of the bytes |
| the site of a disk call is cached by return addresses, on amd64 | 1.4% of the time |
| the handlers of a process share the search for real clocks | 0.9 to 1.7% of the time |
| the setup of a second trace has one write per run of sectors | 0.7% of the time |
| a barrier decodes equal headers once, and an interrupted step's sizes are listed once | 7% of the time at 1,024 ranks |

An arena of 16 MiB instead of 64 gave 157 and 95 core-seconds. Its whole gain was in one job that replays a large `restart` hundreds of
times. In the recorder it only lowers the allocated bytes: a new process must touch the arena as well as its garbage.

## Why a request is still copied once

A server may retain its request and change it, as a write-back cache or an encoding in place does.

| option | why not |
|---|---|
| the request aliases the script's data | a change in place would corrupt the script and the trace |
| a pool of requests | a retained request would be overwritten. An arena is safe because it outlives its servers |
| a request names a range of a pattern, and the server gets a `payload.Payload` | every build that uses the units of a write would have to be edited, and the bugs that depend on a message's length would be hidden |

The test of such a server found that a server process could not change its request at all: the recorder took the written data from the
request as it had sent it, and refused the build.

## What failed

- Hashing expected data by its position in the pattern changed the order of tasks, and so the witness or the count of restarts in 12 of 100 reports.
  `fsview.HashString` hashes the bytes again. With that, those 12 are equal.
- Results of reads in a `sync.Pool` are partly lost at each collection. Arenas still allocate 7% of the bytes.

## Not built

An open trace still generates its patterns, and a graph still has a node per sector. `Event.Data`, `Call.Data` and `Effect.Data` are
slices. So most of `sdk/payload` has no caller yet: ranges of patterns, blobs and digests.

Opening traces is only 1.2% of a night's time, and 3% of the large job's. Changing those three fields would remove that, but not the
memory, for which all of these are needed:

| holder of all data | needs |
|---|---|
| the result of each element is a string, and is cached for every sector | results that name a range, in `explore`, `lazy`, `collision` and `fileview` |
| 1,024 ranks each hold the 5 MiB of their `io.pattern` at a barrier | a Starlark value that is generated on demand |
| targets assign `Call.Data` | a second field, or an upgrade step |
| a graph of 5 million nodes takes 1 GiB | ranges of sectors, and witnesses that still name nodes |

The longest unit of the large job is one race on production servers, with 37 s at a tenth of the bytes. Each reply of a metadata server
repeats the unacknowledged changes of all clients, which is quadratic in the ranks.
