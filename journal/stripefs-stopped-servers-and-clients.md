# Stopped servers and clients in stripefs

## Problem

On real processes, a server that lost power and started without `recover` let `fsync` acknowledge a lost stripe, showed
truncated data, and left names unusable. A client that stopped inside `rmdir`, a move or `truncate` kept its lock, and
one that died inside `write` left bytes that a later hole showed.

## Decisions

| problem | chosen | rejected |
|---|---|---|
| start after a power loss | a durable mark, set by `recover` or a clean stop and cleared by the start; without it the server refuses | the kernel's boot ID, which would permit a start after a kill: the memory of a killed server holds locks, and a disk can lose its cache without a reboot |
| lock of a stopped client | the waiter replays the holder's attempt against reply caches | a lease with revocation needs a second implementation of each call, to roll it forward from each step. Running the call on a server needs calls between servers |
| bytes of a dead writer | announce the write; a write with a hole waits for the lease, then truncates to the current size | trimming at each write with a hole makes all concurrent writers of a shared file resend. The end of a connection is noticed too late, or never |
| authentication | TLS 1.3 with a key pair derived from one shared file | a challenge and response protects no later message |

The announcement costs one round trip per write. All of this is in the layer of `StartMember`, so recorded workloads
have the same requests as before; only the start-up scenarios and the tests of `cmd/stripefs` run it.

## What failed

A separate operation for the discard changed lines of `Truncate` that users' patches replace. It is now a value of
the `Length` of `opBeginTruncate`.
