# The definition of a state, and the graph that holds it

## Problem
Every count and verdict depends on what one "state" is. The class engine also asks "is this node
decided?" at every disk read, on graphs of up to a million nodes and 270 processes.

## Decision
A state is a set of micro-operations that some cut permits, as the specification fixes it. It is not
a (cut, state) pair, which would count one disk once per position of every client, and not an image,
which only enumeration can count. Events and micro-operations are nodes of one DAG, so a pair is a
down-closed set and a class is a pair of closures.

The first implementation matched the state and image counts of all 200 small vectors. One reading
had to be guessed: "a size that the file has had" includes the size after each S, not only after
each write.

## Reachability
Options that were rejected by arithmetic and not built:
- A closure bit matrix: 125 GB for a million nodes.
- A vector clock over all chains: every sector is a chain, so that is as large.
- Marking nodes by search in `Include`: one decision would cost time linear in the graph.

A path contains an event, or a node of the server's main chain, or neither. The first case is a vector
clock look-up from the first sync call that forces the source. The second compares two integers. Only
the third needs a sparse clock, and ancestors that the first two cases cover are pruned from it.

`Class` keeps a lower and an upper bound per chain. Exclusion would need reverse vector clocks to
make every query constant time. Instead a query loops over the processes that have an upper bound,
which halves the memory for clocks.

`go test -run '^$' -bench . ./internal/model/persistence`, one run on a shared AMD EPYC, random traces:

| operation | size | time |
| --- | --- | --- |
| `Build` | 789,090 nodes, 270 processes | 0.55 s, 393 MB allocated, 321,000 allocations |
| `Precedes` of two random nodes | 100,000 events, 76 processes | 192 ns, with the random numbers |
| `Include`, `Exclude` and `Undo` of random nodes | the same | 1.3 µs |

## What is not linear
Sparse clocks are not always small. With n temporary files renamed over one name and no sync, the
`unordered` model puts all n creates below the last rename, and they are mutually unordered.

| n | model | clock entries | `Build` |
| --- | --- | --- | --- |
| 2,000 | `unordered` | 1,999,000 | 0.22 s |
| 10,000 | `unordered` | 49,995,000 | 3.3 s |
| 10,000 | `ext4-ordered` | 0 | 0.017 s |

No choice of chains helps, because the width is n. It is a stated limit.

## Images
The builder rebuilds only the inodes whose micro-operations changed, each from its whole history,
and caches a digest per sector, inode and server. Hashing and building an image takes 36 µs between
unrelated states of a 600-event trace with 12 servers. The cost grows with the changed inode: counting
the images of the third row above, whose directory sees 10,001 names, took 1.1 ms per state.

Bytes that persisted beyond a file's size are dropped from the image. Otherwise two equal images could
behave differently once recovery extends a file, and a cached verdict would be wrong.
