# Replication

## Problem

A coordinator that returns with an empty or an old disk must catch up before it votes or answers, and a full
restart must still recover by itself. Raft assumes that disks never forget. With three members: a job is on A and
B; A goes down; B returns from a backup; B and C elect a leader without the job. Nothing on B's disk shows that it
is old.

## Options

| option | outcome |
| --- | --- |
| Mark an empty disk, and withhold its votes. | Does nothing for an old disk. |
| Withhold all votes after a start until a leader appears. | Deadlocks a full restart. |
| Rejoin under a new ID (etcd's remedy). | Needs detection, and a quorum for the membership change. |
| Wait for a timeout, then trust the disk. | A clock assumption; loses the job above if A stays down long enough. |
| **Survey the peers at every start.** | Chosen. Described in `internal/cluster/replication/recovery.go`. |
| The survey, plus a logged promise by the survivors to exclude a long-dead member. | Would let one of the two survivors restart. Not built: it is a second membership protocol. |

The survey costs availability in one case: one of three is dead and another restarts. That cannot be avoided,
because the two survivors cannot distinguish it from the loss above. A replacement with an empty disk ends the wait,
so replacement must not need a quorum. That ruled out Raft configuration changes for it. Slots are fixed, and the
occupant of each slot (generation, address, incarnation) travels in every message. A replacement and a restart are
then the same event, and there is no `--force` flag. That later lost jobs: see [replacement through the log](bugs/cluster-replacement-through-the-log.md).

The first design required a member to be at the highest surveyed position before it voted. Three honest disks with
logs of different lengths then deadlock, since only one qualifies. The rule is on the candidate's log instead.

## What each rule is worth

Each rule was removed by itself, and the simulation run for up to 200 seeds.

| rule removed | result |
| --- | --- |
| the floor on candidates | seed 0: two commands applied at one index |
| waiting for all peers (any majority instead) | seed 0: acknowledged job lost |
| of five, counting only peers that have caught up | seed 58: acknowledged job lost |
| the leader resets a restarted follower's progress | seed 0: the library panics, `tocommit is out of range` |
| dropping messages from, or to, a former incarnation | seeds 0 and 6: the same panic |
| dropping what Raft had queued for the former incarnation | seed 4: the same panic |
| `ReadOnlySafe` (leases instead) | seed 0: a read went backwards |
| adopting the surveyed term without a vote | not found |
| a candidate recounts when a voter restarts | not found |
| a sole member reads only after committing in its term | not found |

The last three need narrow interleavings. Each has a directed test in `recovery_test.go` that fails without the rule.

With all rules, 3,000 seeds pass: 31,835 elections, 11,845 empty disks, 17,699 old disks and 10,151 replacements.
The simulation does not stop a machine that it replaces.

## Failures on the way

- Three seeds in the first 463 never finished. The simulated replacement started with the founding addresses, and
  several replaced machines ran on for ever, so members with outdated addresses surveyed only each other. The
  simulation was unfaithful, since a real replacement asks its peers, but it shows a real limit: a replaced machine that
  runs on without contact counts as a member that has lost state. Hence one replacement at a time.
- A replaced coordinator never exited: replies go to the slot's new address. The transport's response now carries
  the members.
- With 1,000 workers on a starved machine, the workers never all registered in 90 s, and 36% of the CPU went to TLS
  handshakes. `net/http` dials once per request until a connection exists, and a dial outlives its request, so each
  retry and probe added a handshake. With one connection per host and one probe per address in flight, all registered.

## Read against the libraries' source

`go.etcd.io/raft/v3` v3.7.0:

- `Progress.MaybeDecrTo` never goes below `Match`, and `handleHeartbeat` panics on a commit index past the log. A
  follower that lost entries therefore needs a new `Progress`; a local remove and add gives one.
- A sole voter answers `MsgReadIndex` before the check for a commit in its own term.
- `MustSync` is false for a change of the commit index alone, and `loadState` panics if it is behind the snapshot.
- `MemoryStorage` clones the snapshot's data on each access, so the data is kept outside it.
- Election timeouts come from `crypto/rand`. `testing/cryptotest` seeds it for the simulation.

`bbolt` v1.5.0: a commit is two `fdatasync` calls; only meta pages have a checksum; the directory is not synced; the
file grows with `ftruncate`, which allocates nothing; a cursor is invalid after a deletion. So records carry a CRC,
and space is reserved with `fallocate`. On a tmpfs filled to 0 bytes, three coordinators refused new jobs, answered a
repeated submission, and restarted after `kill -9`.

## Cost

Messages are CBOR. JSON would convert each 12,000-digit count to decimal and back at every hop, and gob compiles its
decoder again for each message; neither was built.

In a profile of `BenchmarkTenNights/capacity` (63,000 units, a machine with a load average above 100), the leader
used 0.76 ms of CPU per unit and each follower 0.16 ms, without background garbage collection. Nearly half of the
leader's share is HTTP/2 framing and TLS. The single Raft goroutine used 65 µs per unit, which bounds one leader at
about 15,000 units a second. 1,000 workers with units of a second or more need under 1,000, so scheduling is not
sharded, and log writes are not asynchronous.

With real processes, a client command succeeded 1.4 s after `kill -9` of the leader, 1.2 s after `SIGSTOP`, 1.2 s
after a wipe of the leader's disk, and 1.8 s after `kill -9` of all three (one run each).
