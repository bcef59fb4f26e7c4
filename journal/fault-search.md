# Faults while the job continues

## Problem

A build with four bugs on error paths passed the quick suite, and stripefs lost acknowledged data when one server restarted. No
execution had a failed call. A prototype showed that one fault per call site misses one of the four bugs, so the positions must be exhaustive.

## A power loss inside a trace

| option | result |
|---|---|
| start the trace at the restart, with the crash image as its setup | the other servers' unsynced calls need the prefix, and its cuts would then see data from their future |
| delete the lost calls from the prefix | a torn write, or a size without its data, is no sequence of calls |
| append the calls that turn the live disk into the image | a crash between them gives images that no disk can have |
| **those calls as one micro-operation, between two `syncfs`** | every state is a real one, and no engine, counter or stored format changes |

The micro-operation was first ordered like a `setxattr`. On the models that order names per entry, its several effects on one inode
gave it an edge to itself in place of the one from its event. The audit found that in 3 of 116 workloads.

## The oracle

A failed call is an update that starts and never becomes durable. It may not know its objects, so `failed_calls.go` resolves its paths
against the history, and adds one update per candidate.

- Linux lets a sync succeed after one that has reported the loss. That was rejected: it would accept `loss-reported-once`,
  `inode-clean-before-sync` and `directory-clean-after-error`.
- The first oracle had two false findings. A restart can undo a call in progress, whose repetition gets a new ID or renames another
  file. A crash state may show such an attempt. The next job may not, or a rename that runs twice would pass.
- A short write first ended in the middle of its bytes. That broke the atomicity of a sector, on which the model lets a server rely.
- Restarts in the seed's schedule missed `rename-not-cached`: no rank had reused the name before the request was resent. So a lost
  connection is noticed after 50 ms, and each response is also lost after the other ranks have overtaken it.

## Cost

Sharing prefixes was the plan, and is done only for the enumeration: one graph per server gives the images at all its positions. The
table is a profile of 540 executions of 9 workloads, on one core.

| step | seconds |
|---|---|
| list the faults | 0.06 |
| record | 2.42 |
| build the graph and the oracle | 0.27 |
| explore all states | 0.66 |
| explore only the cuts after the fault | 0.55 |
| replay one whole image | 0.17 |

Omitting the shared cuts should gain 3%. It was built later, and removed: the exploration fell from 17.3% to 15.9% of two profiles each,
because a task has nearly as many paths after the fault alone. The prefix of a recording cannot be shared: servers and ranks are Go
coroutines with arbitrary memory, and a Go process cannot fork. That would at most halve the time, since each fault has a suffix of its own.
So the cost is quadratic in the length of a workload, and the suites use short ones. These reductions are exact:

- Restarts with one image, and only the server's own disk calls between them, are one fault. A kill replaces a power loss with the same image.
- Executions with the same calls and disk calls in the same happens-before order are evaluated once per unit, whatever their messages and faults. That is 41%
  of those of the scripts, about 43% of those of the races, and 8% of those of the sampled sequences. A repetition saves a third of its time, and is still recorded.
- Only the first execution of a unit with a given finding gets a job with witnesses and an audit. The others are counted in the target.

The rest of the profile is flat: servers 29%, ranks 19%, the recorder 9%, the exploration 19%, and a quarter of all is allocation. Coding messages through field offsets took the coder
from 22% to 17%. A heap of 4, 12, 32 or 128 MiB between collections gave 364, 341, 314 and 320 core-seconds in simultaneous runs. A `fork` at the fault was rejected by an estimate: an execution
takes 6 ms, and touches megabytes that the child would copy.

A client that waits for a lock which nobody releases made 6,000 attempts in each such execution. Its backoff now grows with the wait, so a job on the client cache takes
14 core-seconds instead of 26 (simultaneous runs).

## A second condition

Five of twenty blind bugs passed, because each needs something beside its fault.

| missed | needs | change |
|---|---|---|
| an unsynced boot verifier | the loss of what the start has written, which the setup had synced | a script without `setup` syncs nothing, and a restart can lose those calls |
| two bugs of mirrors | the fault, and then a crash that destroys a server | the loss is a variant of each execution. It is evaluated alone first, or its bugs would be attributed to every fault |
| two races with the repair | one rank waits at a message while another completes a call | a restart that follows a response is repeated with each pause in the rank's next two calls |

Pauses at all later requests took 145 core-seconds on one checkpoint workload, with 5,622 executions. A pause counts from the server's last
event, because a restart before the next request would otherwise come after the request that it must overtake.

A rank whose first call follows a restart reads what has survived, without an error. That breaks no contract, which covers synced data: no
message orders the lost write before that call, and a barrier passes the verifier on.

## Go programs

Workers cannot start a program, so `record` stores an execution per fault. A program with its own check enters its sandbox each time:
the 273 executions of `examples/gorestart` took 93 core-seconds to record.

## Clean pages after a failed sync

Dropping the pages at once passes a server that reads its data back after the error and then repeats the sync (`failed-sync-verified-by-reading`).
Keeping them readable passes one that rewrites them from the cache. Linux can do either, so each sync after a write has both executions. The disk and
the trace get the durable content in both, and in the second an overlay serves the reads until a write makes the page dirty again. A model in which a later sync
does not force the earlier writes was rejected: every engine relies on one forcing event per micro-operation.
Those with a failed write were unexplorable, because no crash had the preimage of the stored checksum. It now comes from the failed call.
A record that several calls write, of which the last never starts, still has none.
