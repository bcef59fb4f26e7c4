# Jobs of 1,024 ranks and 10 GiB

The goal was a verdict on one checkpoint job of 1,024 ranks, 20,000 calls and 10 GiB within 60 s on a cluster, in 2 GiB per unit.
The limits were 256 ranks and 4 GiB. They are now 2,048 ranks and 12 GiB. The goals for time and memory are not met.

All figures are single runs of `bench/counting` with a profiler, on a machine with a load of 40 to 340 on 32 cores. The job is two
steps of `io.checkpoint`, as in `bench/sizes/large/checkpoint_10gib.star`.

## Ranks

With 1,024 ranks and 64 KiB per rank and step, the job took 117 core-seconds and had a critical path of 70 s. It now takes 84 and 19 s,
with equal counts. The division of the scenarios into units, which came at the same time, accounts for the path down to 30 s.

| cost | growth | change |
|---|---|---|
| each rank of `Save` decoded the status of each rank, four times per step: 26 s or more | ranks² | `wire.DecodeAll` decodes them once per process |
| `addPredecessors` of the contract graph searched its list for each edge: 2 to 5 s | ranks³ | a flag on the listed changes |

Two versions of the first change never had a hit. One compared the address of the list of messages, which the fence rebuilds for each
rank. The other kept the result in the recorder, which the wrapped ranks of a scenario do not expose.

Still quadratic: the vector clocks (4 KiB per message), the manifest that each rank's `Restore`
parses, and the edges between the changes of one directory. Pages of clocks that share memory were rejected without a trial: a rank
joins the clocks of ten servers that each know other ranks, so most pages would be new. Clocks over the servers and rank 0 alone, with
each event's first successor on those, would be linear, but `persistence.Class` merges whole clocks.

## Bytes

Each unit generates all patterns when it opens the trace, at about 1 s per GiB, nearly all of it page faults. The first execution also
writes them to the servers' directories. Payloads are plain slices in the public `sdk/trace`, in the graph's effects and in the oracle, so
2 GiB per unit needs a payload type that generates its bytes on demand in all three. That was not built.

The higher limit has a price: an endless loop of 1 MiB writes now takes about 40 core-seconds to reach it.

## What finishes

| job | result |
|---|---|
| 1,024 ranks, 128 MiB, correct | complete; 84 core-seconds, critical path 19 s, largest process 1.9 GiB |
| 1,024 ranks, 32 MiB, no `fsync` | complete, with its finding; 55 core-seconds, 20 s |
| 64 ranks, 1 GiB, correct | complete; 85 core-seconds, 24 s, 2.5 GiB |
| 1,024 ranks, 1 GiB, no `fsync` | stopped after 4,100 core-seconds; the profile of its first minutes shows the tally |
| 1,024 ranks, 10 GiB, correct | stopped after 56 minutes on one worker |

The 10 GiB job was recorded, and its target processes used about 1,150 core-seconds and up to 14 GiB each. A third of that time was in opening the
trace. No target process ran in the last 23 minutes, and the final stack was in `statespace.countDense`. So the exact count is the first
obstacle for many ranks with large files, and the patterns are the second. `bench/counting -timeout` did not end the count of the 1 GiB job.
