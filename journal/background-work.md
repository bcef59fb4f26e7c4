# Recording background work and calls between servers

## Problem

Disk calls between requests were attributed to the next request. A collector that deleted live data passed 20 of 20 runs, and a
correct mirror got a finding.

## Options

| option | decision |
| --- | --- |
| record ordinary goroutines in real time | not deterministic, and a slow timer never fires |
| run each server in a `testing/synctest` bubble | not built. It is documented for tests only, it cannot wait for a goroutine that is blocked on a mutex, and the oracle starts servers on lazy disks, where no goroutine may run |
| tasks that switch only in the calls of a `wire.Host` | chosen. Production, the recorder and the oracle have the same switch points |

A timer runs a function that must end, instead of a loop that sleeps. The oracle can then run it on the stack of a waiting task, and
the recorder can stop a periodic task after 16 runs.

## Refusing the rest

| work | detected by |
| --- | --- |
| a disk call from another goroutine or another server | the recorder's frame is not on the stack, or the server has no running task |
| a goroutine that has not acted yet | its inherited profiler label, at the start and at the end |
| a `time.AfterFunc` that has not fired | its allocation in a complete heap profile of the server process |

The profile's live objects could not tell a stopped timer from a pending one, so every such timer is refused, except a context's.
For 1,280 writes and syncs, profiling every request took 2.6 s of user time against 1.3 s before the change. Profiling the first 32
requests of each kind takes 1.8 s (one run each, on a loaded machine).

## What the designs showed

- A mirror without a lock passed while only the forwarded requests were reversed: both servers then saw the same order. The responses
  now return in the other order.
- A write that does not wait for resynchronization passed, because the empty setup of a restart ran all timers. They now overlap with
  the first requests.
- Copying a chunk to its replica during recovery would read every unsynced sector in one task. The mirror deletes a replica that is not
  marked clean, and copies it in the background after the start.
