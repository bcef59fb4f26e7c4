# Designs that defer writes

Two variants in `test/designs` acknowledge a call before any disk call stores it: `batched-sizes` and `client-cache`.

## Batched sizes
A model wrote this design and two bugs from the manual and the sources of stripefs alone (model-labelled). The correct form had no
finding in the first 7,284 workloads of `quick`, and each bug had one within 5 workloads. The reports had three faults:

| fault | change |
| --- | --- |
| a stopped suite said "100% of N crash states processed" | it gives only the count |
| a size that `fsync` never stored got the advice to add an intent record | the fix names the call that returned |
| with `--fail-fast`, both bugs appear as second crashes, although one crash suffices | none: a restart scenario reaches them before a workload does |

## Client cache
`fsync` covers the returned writes of all ranks, and servers cannot call clients. So a client flushes before each request and barrier.

| attempt | finding | true? |
| --- | --- | --- |
| flush only | the initial state lacks the setup's last write | no: a new client synced the setup. Now the setup's client does |
| flush only | another rank's truncate and `fsync` run inside a flush | yes |
| flush under a lock | another rank's `fsync` overtakes a flush that waits for the lock | yes |
| flush under a ticket lock | none in the first 2,620 workloads of `quick` | |

Both true findings rest on happens-before through a server: the first message of a flush orders the write's return before every later
request to that server, whether or not a program could observe that.

`quick` could not expose a barrier that keeps the cache, because each rank synced its own writes.
The family `alternation` spreads the calls over two ranks.
