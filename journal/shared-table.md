# The shared table

## Problem
Units of the explicit engine meet the same images. Without sharing, 18.7% of the replays in the runs below are
duplicates. The table is only a cache, so it has no replication, and every failure is a miss.

## Design
Hashing each key over all 500 workers would turn a batch of 128 keys into more than 100 requests, and connect
every worker to every other. An outcome is valid for one trace and one target only, so each such pair has its own
four shards, chosen by rendezvous hashing; different jobs spread over the cluster. A batch is four concurrent
requests. Those that only store are asynchronous, and are dropped when 64 are in flight. A shard that fails, or misses two
look-ups, is skipped. The weakness is that one very large job still has only four shards.

Memory is bounded by two generations per stripe. Duplicates are counted as replays minus the keys that the shards
stored for the first time. On 500 workers that count was exactly 12 times the count on 32 workers for a twelfth of
the jobs, except in the one run that dropped stores.

## Attempts
The guess was that a value has a few bytes. On a 16-worker run with 716,312 images, tables of 128 MiB each evicted
311,782 entries. Three traces gave means of 1.5, 1.9 and 4.0 KB per value, but only 68, 22 and 335 distinct values
among 10,000 to 14,000. Values are now interned, and no later run evicted any.

On real one-core workers, one run each; the table-off column is the same commit:

| workers, jobs | change | duplicates | time | time with the table off |
| --- | --- | --- | --- | --- |
| 32, 3 | first version, with interning | 1.9% | 27.4 s | 20.8 s |
| 32, 3 | values compressed on the wire; claims (`explicit-engine.md`) and faster replays arrived with it | 0.7% | 25.4 s | 14.2 s |
| 500, 36 | the same | 3.0% | 35.6 s | 18.6 s |
| 500, 36 | look-up timeout of 1 s instead of 300 ms, and one batch of look-ahead | 1.3% | 31.0 s | 18.9 s |

Compression was meant to remove the gap in time, on the theory that the shards' links were full. It did not, so
the wait is latency, not bandwidth. With the 300 ms timeout, 392,535 of 5.7 million keys went unanswered; with 1 s,
4,374 did. The two changes of the last row were not measured apart.

## First result
The table met its goal for duplicates, and made these runs slower: it saved 8% of the core-seconds and added 64%
to the time. A replay costs under a millisecond, and a shard is a one-core machine whose core is taken by its own
unit. It should pay for external checkers, which cost far more per image, but that was not measured on a cluster.

## Removing the waits
Counting requests showed two causes, and neither was the latency itself.

- A batch of 128 images cost three requests per shard (look-up, claim, store), which by my estimate saturated the four shards of a job.
- The shrinker looked up its images one at a time: 87 round trips per unit on `s101-031`.

One request now stores a batch and atomically claims the next, while a third is judged. Claims then cannot race, and batches can be large.
A simulation chose their number, with the real keys of the three traces, 14 workers per job, round trips of 10 to 60 ms
and speeds that differ by up to 1.8. It leaves out the shrinker, and the load of the shards, which favours fewer requests.

| batches per unit | images left to others that a unit replays anyway | duplicates | waiting | requests per shard |
| --- | --- | --- | --- | --- |
| 12 | 1/256 | 0.07% | 7.0% | 14.1 |
| 4 | 1/256 | 0.20% | 5.2% | 6.9 |
| 4 | 1/64 | 0.63% | 2.2% | 6.3 |
| 1 | 1/256 | 1.36% | 10.5% | 5.0 |
| 5, in the ratio 5:4:3:2:1 | 1/256 | 0.24% | 5.7% | 7.8 |
| 5, in the ratio 5:4:3:2:1 (chosen) | 1/64 | 0.35% | 2.6% | 7.1 |

Optional waits (the shrinker's, and those for images that others have claimed) end once they exceed half of the time that hits have
saved, plus a sixteenth of the replay time. On a slow table the shrinker then replays instead, which became most of the duplicates. So units
leave a list of their shrinkers' images in the table, and the next fetches them in two requests. With single look-ups disabled, that took
`s101-031` from 4,577 duplicates to 1,640 among 158,718 images.

A lattice that was split by image hashes shares no image with other units. It makes one look-up, and judges its first images meanwhile.

On 32 real one-core workers with three jobs:

| version | duplicates | time | time with the table off |
| --- | --- | --- | --- |
| atomic claims, up to 16 batches per unit | 2.00% | 12.7 s | 7.7 s |
| the same with a lower priority for submitted code (not kept) | 1.92% | 11.4 s | 8.6 s |
| five batches, and units twice as large | 1.79%, 1.97% | 7.8 s, 7.4 s | 6.9 s, 7.9 s |

The last row still used 192 slot-seconds against 161, and precedes the shrinker's list. `docs/performance.md` has the current figures.

A wrong guess was that pinning workers mimics one-core machines. Linux shares a core between sessions (autogroup), each sandbox is
one, and all nodes of a local cluster were in one other, so a shard took about 90 ms to answer. Each node now has its own session. For the same reason `nice`
has no effect on a sandbox: a process at 19 in its own session got half of the core.

Not tried: more than four shards. Every further shard adds a request per batch and a TLS connection per worker, but one job on hundreds of workers will need them.

`job.Options.DisableSharedTable` exists for this comparison. It is off because duplicates grow with the share of
equivalent states, which was 50% in `explicit-engine.md`; it shortens a run whose images are cheap and mostly distinct.
