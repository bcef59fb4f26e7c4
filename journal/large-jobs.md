# Jobs of 1,024 ranks and 10 GiB

The goal was a verdict on one checkpoint job of 1,024 ranks, 20,000 calls and 10 GiB within 60 s on a cluster, in 2 GiB per unit.
The limits were 256 ranks and 4 GiB, and are now 2,048 ranks and 12 GiB. The job finishes, but misses both goals.

All figures are single runs of `bench/counting` with a profiler, on a machine with a load of 25 to 340 on 32 cores. The job is two
steps of `io.checkpoint`, as in `bench/sizes/large/checkpoint_10gib.star`.

| job | at first | core-seconds | critical path | largest process |
|---|---|---|---|---|
| 1,024 ranks, 10 GiB, correct | stopped after 56 minutes | 907 | 105 s | 21 GiB |
| 1,024 ranks, 1.25 GiB, correct | not run | 166 | 30 s | 4.6 GiB |
| 1,024 ranks, 0.5 GiB in a shared file, correct | not run | 98 | 14 s | 2.2 GiB |
| 1,024 ranks, 1 GiB, no `fsync` | stopped after 4,100 core-seconds | 122 | 25 s | 2.5 GiB |

## The count

The wrong guess was that integers of a million bits made the count slow. The cause was the shape of each storage server: a chain of 1,024
creations, each with the sizes of its file as a pendant. Merging took one level of that per pass and gave up. Over 8,192 modules remained, so
the sparse search branched on them, a few dozen at a time, and counted the other nine servers again in each branch.

| seconds of work for the total | before | nested modules in one pass, without implied edges | and folded pendants |
|---|---|---|---|
| 256 ranks, correct | 0.50 | 0.08 | under 0.01 |
| 1,024 ranks, correct | over 5 | over 5 | 0.04 |
| 1,024 ranks, no `fsync`, three executions | 0.26, over 3, over 3 | over 3 each | 0.02 each |

A part of a chain is no module if the chain continues, which is why merging alone fails. With folding, the single pass gained nothing, and was
removed. Folding keeps the count but not the states, so
listings do not use it. A tally also ignored the job's timeout, because its units of counts call nothing that observes the context.

## Ranks

| cost | growth | change | gain |
|---|---|---|---|
| each rank of `Save` decoded the status of each rank, four times per step | ranks² | `wire.DecodeAll` decodes them once per process | 26 s |
| `addPredecessors` of the contract graph searched its list for each edge | ranks³ | a flag on the listed changes | 2 to 5 s |
| vector clocks | ranks² | only the servers and rank 0 have elements; each other event has its first successor on those | 500 MiB and 0.7 s per graph |
| the oracle compared each pair of syncs of a directory, for each call | ranks³ | `Order.KeepEarliest` | 14 core-seconds at 256 ranks |
| each query that verifies a guarantee named all later changes of the directory | calls² or worse | a large condition is replaced by the change's micro-operation, once the solver has shown that it implies that | over 35 s to 4.8 s at 256 ranks |
| each crash of the built-in scenarios took three passes over all nodes | | one pass over the events of its cut | about 12 of 105 s in targets before; 7 of 438 after, in a larger job |

Two versions of the first change never had a hit. One compared the address of the list of messages, which the fence rebuilds for each
rank. The other kept the result in the recorder, which the wrapped ranks of a scenario do not expose. One query for all violations of a
guarantee was undecided after 19 s.

Still quadratic: the manifest that each rank's `Restore` parses, which is 1.2% of the time of targets and so got no cache, and the clocks of a
scenario's second trace, in which the last process sends to every rank.

## Bytes

Each unit generates all patterns when it opens the trace, in 5 to 12 s for 10 GiB, nearly all of it page faults. Payloads are plain slices in the
public `sdk/trace`, in the graph's effects and in the oracle, so only the memory system can generate them on demand without a new API.

Commit d880b2e3 does that. A handler of SIGSEGV generates blocks of 64 KiB into 1,024 frames, and maps them. A block takes 42 µs, 30 of them in the
kernel, so each pass over the data costs as much as generating it once, and most units make several.

| 256 ranks, 2.5 GiB | core-seconds | critical path | largest process |
|---|---|---|---|
| generated when the trace opens | 165 | 30 s | 4.8 GiB |
| paged | 216 | 47 s | 2.4 GiB |

It was removed. It trades one missed goal for the other, and a system call on such a slice fails with `EFAULT`. Blocks of 2 MiB would be cheaper
per byte, but a server's stripe is a tenth of each; they were not tried. `userfaultfd` was not tried either, since a goroutine that serves it
would deadlock with the garbage collector.

Without any payload, the graph of 5 million nodes takes about 1 GiB, and a unit has two or three. So 2 GiB per unit also needs extents, which
[cost-per-byte.md](cost-per-byte.md) has rejected for the night. Huge pages for the graph's arrays were within the noise.

Of the 105 s, 59 are the unit that records all three executions, on one core with its twelve servers. The exploration then takes 13 s to
divide and 29 s in its longest part, each with about 10 s for opening the trace.

The higher limit has a price: an endless loop of 1 MiB writes takes about 40 core-seconds to reach it.
