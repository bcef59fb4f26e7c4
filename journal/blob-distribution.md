# Blob distribution

## Problem
An acknowledged job's trace and target must survive the loss of a machine, and 1,000 workers must get them
without the coordinators' links being the limit.

The plan expected 40 GiB of traces in ten nights, and asked for chunking and deduplication. The trace format
stores generated data by its label, so 3,000 traces have 53 MB. The load is the builds: 15 MB each, 9 MB
compressed, and in the ten-night run the workers downloaded 25 GB. Three coordinators at 100 MB/s would need
84 s for that.

## Decisions
- **Whole blobs, no chunks.** With traces of 18 KB on average there is nothing to deduplicate. The cost is
  that a large, incompressible trace is sent whole after a small change, and restarts if its transfer fails.
- **Compress once.** The uploader's zstd stream is what is stored, replicated and passed between workers.
- **Two synced copies acknowledge, three are kept**, placed by rendezvous hashing. Each node repairs and
  collects its own disk from the ledger's list of live blobs, so there is no repair coordinator. The grace
  period uses the monotonic clock and restarts with the process; a clock jump cannot shorten it.
- **A tree per blob.** The first design asked the leader which workers have a blob. When a night starts nobody
  has it, so every worker would have gone to storage. Instead the storage node registers each requester at once
  and sends later ones to it, two per parent, even while it is still downloading. A parent always asked earlier
  than its child, so waits form no cycle. A failed parent costs one alternative and then the storage node.

## Measurements on real machines
`docs/performance.md` describes the machines. Each row is one run.

| run | from storage nodes | from workers | failed transfers |
| --- | --- | --- | --- |
| one night, 40 builds, 32 workers | 391 MB | 2,007 MB | 0 |
| two nights, 32 workers, 4 power losses | 157 MB | 2,685 MB | 17 |
| ten nights, 40 builds, 1,000 workers, 15 power losses | 452 MB | 24,896 MB | 1 |

A one-core worker waits about 0.35 s for a build on 32 workers, and 1.1 s on 1,000, where the trees are deeper.
In the ten-night run that was 3,221 slot-seconds, as much as the work itself.

## Keeping a worker with its build
On 32 workers with 16 developers, each worker downloaded 12 of the 16 builds. The guess had been that fair shares
are sticky, since a worker that finishes leaves its developer one lease behind. But it asks for the next unit
while its result is still being committed, so the shares tie and go round robin. Now a developer whose target the
worker has may be one lease ahead, unless another has none.

| 900 jobs, other commits in between | downloaded | waiting for blobs | 99% reported |
| --- | --- | --- | --- |
| before | 3,631 MB | 129 slot-seconds | 22.2 s |
| after | 1,301 MB | 55 slot-seconds | 20.0 s |

On 500 workers it helps less: they still downloaded 25 GB, six builds each. The queue was short there, so a job
usually went to whichever worker was idle.

## The limit is submission
14,400 jobs from 16 developers on 500 workers:

| commit | submissions in flight per developer | workers connected | acknowledged in | efficiency to the last report, and to 99% |
| --- | --- | --- | --- | --- |
| `c642dd7` | 4 | 500 | 51.6 s | 51%, 40% |
| `c642dd7` | 32 | 500 | 24.9 s | 71%, 77% |
| `4de09b2` | 64 | 1,000, half drained | 36.7 s | 60%, 65% |

The first row was the benchmark's own fault. In the last, the leader also had twice the heartbeats and checked the
blobs of every result; the causes were not separated. One job costs 13 requests: three probes, an upload, two
copies, the submission, and three probes each for its trace and its target.

## Batching
Concurrent submissions, probes and directory syncs now go through one kind of queue (`internal/cluster/coalesce`): a batch starts at
once when none is running, so a lone job waits for nothing. A blob of up to 256 KiB travels with its probe, to all three owners.

| 16 developers, time to the last acknowledgement | before | after |
| --- | --- | --- |
| 4,800 small jobs, real machines, one run each; the target also lost its symbols in between | 8.5 s | 2.5 s |
| 1,920 jobs, one machine, three alternating runs of this commit alone | 2.5 to 3.5 s | 1.2 to 4.0 s |

There is no gain on one machine. The guess is that three stores share one disk there, and each copy is still one `fsync`.

## Builds
- *No symbols* (`-s -w`): a target shrinks from 8.6 to 4.7 MB compressed. Waiting for blobs fell from 131 to 70 slot-seconds
  in the run above, together with batching.
- *Relaying.* A worker forwarded a build only once it had all of it, so each level of the tree cost a whole transfer. It now
  forwards what has arrived. One new build on 32 workers: 15, 17 and 19 slot-seconds of waiting before, and 11, 13 and 13 after.
  Workers began to keep their connections to storage open in the same commit.
- *Chunking builds* was rejected. The benchmark's builds differ only in a trailer, so it would show a gain that real builds,
  whose code moves, need not have.

## A collapse under overload
15,000 jobs on 496 workers ran well, and 60,000 did not: the leader was lost after 36 s and again later, held 3.9 GB, and
a submission failed after 30 s of retries. Two causes fed each other.

1. **A slow answer counted as a missing copy.** 40 developers with 128 jobs in flight each queue for seconds at a
   disk that stores 2,000 blobs a second. After 1.5 s the leader gave up on a probe and sent the blob again, the 4.7 MB target
   included, once per request. An earlier fix for two silent nodes of five had started that timer sooner.
2. **The third copy had no backpressure.** Two answers acknowledge a blob, so the slowest node fell behind without limit:
   7,171 open files and 1.2 GB in a run with 32 workers.

A probe now waits until enough nodes have answered, and asks further nodes only in place of one that has answered nothing at all.
Restorations of one blob are merged, a node writes at most 32 of the developers' small blobs at once, and a client cancels a
probe 1.5 s after its last caller has left. These were measured together: the same 60,000 jobs then took 81 s with one leader
and at most 40 open files. The next limit was the leader's lock (`scheduling.md`).

## Tuning the queues
30,000 jobs from 40 developers, three coordinators with 8 cores, and 512 workers that sleep instead of computing. One run each.

| longest wait for the previous batch | jobs in flight per developer | all acknowledged | follower's cores |
| --- | --- | --- | --- |
| 20 ms | 32 | 26.9 s | 2.5 |
| 250 ms | 32 | 25.1 s | 2.0 |
| 250 ms | 96 | 20.4 s | 2.4 |

With 20 ms, a busy cluster got batches of two or three. The larger window delayed the first job by about 1.5 s, because traces
competed with the builds, so a target now goes first. The window is 64. Real workers then had 60,000 jobs acknowledged in 27 s.

Not built: one pack file for many small blobs. Storing copies is 21% of the leader's processor time and 40% of a follower's, and
each byte is written about twice. It needs a new stored format with compaction, and ten nights are only 3,000 blobs.

## Data that does not compress
The plan's 40 GiB were never sent, because traces store `io.pattern` by reference. With the pattern reversed they cannot. One such
night of 3.3 GiB was acknowledged after 46 s by three coordinators (72 MB/s), and ten of them after 74 s by 33 storage nodes.

## Lost sources
Seconds after half of 1,000 workers were lost, a batch on the others had 1,300 failed transfers and 5,351 slot-seconds of waiting,
against none and 1,734 on a restarted cluster. The likely cause: equal traces give equal outputs of units, and the tracker names a
worker as a source for 5 minutes, whether it lives or not. Giving the tracker the leader's list of workers was not tried.

## The stall after a restart of all workers

A storage node still listed each restarted worker as a source of the target. Two workers could then be each other's parent, and
both waited for the 8 s stall timeout. A source is now one download of one process, and a worker makes a requester wait only for
that download. Storage nodes also drop the sources that the leader no longer lists; that part was not timed by itself.

16 workers with fixed addresses were killed and started on one loaded machine, with 16 small jobs queued, nine times per build:

| build | time until all jobs were reported |
| --- | --- |
| 0a65bac | 0.4 to 0.9 s six times, and 8.3 to 8.5 s three times |
| with both changes | 0.3 to 0.6 s |

## The outputs of units

A unit waited in its slot for each output: three uploads, and two syncs on each node. The leader then asked all three for it again, and
the child downloaded it. 40 jobs had 435 units and 320 outputs, with a median of 1 kB.

- Outputs stay in memory until the slot is free. Those of up to 16 KiB are part of the result and of the ledger, and return in the grant.
  They cost no request and no sync of their own. Larger ones would all pass the leader once for each child, so they remain blobs.
- The leader asks no other node about a blob that it has stored in the last 1.5 s. A copy that is lost in that time is repaired like any other.
- A worker retries a transfer for 10 s. A restart of the coordinators had failed its unit and suspended it.

These were measured together with the changes in `scheduling.md`. About 8% of a night's units have a larger output.

## One sync for many small copies

`bench/leader` passed 5,200 units a second with the coordinators on a tmpfs, and 2,800 on one busy disk. Each copy was one `fsync`.

| option | result |
| --- | --- |
| one `syncfs` for a batch | not built: it waits for all other data on that file system, such as a large upload |
| pack files | not built: reading, repair and collection would all change, and they need compaction |
| a write-ahead journal, with the files synced 40 s later | chosen. The copies keep their format, and each byte is written twice |

`BenchmarkSmallCopies` stores 40 kB copies from 32 goroutines. Three alternating runs on a loaded machine took 1.06, 1.12 and 1.34 ms a
copy with a sync each, and 0.22, 0.32 and 0.57 ms with the journal, without the later checkpoint.

## A night of real data

Plain seed 2702 with `--real-data` has 3.1 GiB of traces, the largest of 256 MiB. One pair of these machines carries 222 MiB/s. With all
links of a night in use, the three coordinators together sent only 605 MiB/s of plain TCP. They must send the data three times, as two
copies and one download, so the links need about 16 s. A one-core worker that also relays received 27 MiB/s.

Each row is one run on 60 workers.

| change | all submitted | last report | waiting for blobs | between workers |
| --- | --- | --- | --- | --- |
| none | 65 s | 87 s | 388 slot-seconds | 7.1 GB |
| a connection per large upload; no repair of an arriving copy; one file per blob on a worker; and a faster engine | 24 s | 44 s | 494 | 8.6 GB |
| a unit waits for a worker that has its large trace | 42 s | 55 s | 263 | 3.4 GB |

- In the first row each coordinator received 7 to 9 GB to store 3.7, and an HTTP/2 server gives a connection a window of 1 MiB. The three
  changes of the second row were not timed separately.
- Unbounded connections were a mistake. The coordinators lost their leader in both later runs, while a probe showed no sync over 0.4 s, so
  the cause was the congested link. That also explains the slower submission of the third row. A node now has two large copies in transit to
  each peer. `docs/performance.md` has the result.
- With the last change, the job of 256 MiB took 14 s after its submission instead of 20, and 13 slot-seconds instead of 76. A unit waits only
  if the queue before it is shorter than a fetch, and at most for one fetch.

Not built: forwarding a copy while it arrives, and fetching only the ranges of a trace that a unit reads. A tally unit that builds the graph
still fetches the whole trace.
