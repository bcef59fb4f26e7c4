# A cluster's identity is stated, not inferred

## Problem

A restore was a copy of directories, after which the cluster reused the terms and indexes of the history it had abandoned. Coordinators
told the two apart with a nonce per term, term records in each envelope, exclusion files, a marker of replacements, and rules for whom
to believe about members. Eight known issues remained, two of which lost jobs. No message had a version, so one upgraded leader
committed an entry that stopped both of its earlier peers.

## The cluster ID

| option | result |
| --- | --- |
| a random ID in a header, under the same authority | Developers keep their credentials after a restore. But a credential that was revoked after the backup is valid again, and the blob, table and worker protocols each need a check. Not built |
| the fingerprint of the authority, and a new authority per restore | **Chosen.** Each TLS handshake checks it, the credentials of all releases already have one, and a restore needs no surviving secret. It costs a `cluster issue` per developer after a restore |

Credentials carry the ID as a field, so that it outlasts a [rotation](credential-rotation.md).

A member is its slot and the number of that slot's committed replacements, which disks and envelopes already had. A certificate names it only
with `--member-id`: released clusters share one credential among all coordinators, and replace one without the authority.

## Founding

| option | result |
| --- | --- |
| a flag, like etcd's `--initial-cluster-state new` | It stays in the unit file, so three new disks found a second cluster, as before |
| an operator's command, like `cockroach init` | Safe, but every script that runs `cluster init` and starts coordinators would hang |
| a token file that its use removes | **Chosen.** Scripts on one machine work unchanged. A copy that is installed again defeats it |

## Directories without an ID

They may be of two histories, and Raft would splice two logs that agree in a term and an index.

- Stamping each with the ID keeps that splice.
- Emptying all but the latest leaves one copy of the ledger while the others catch up.
- **Chosen:** all members replay their logs, choose the latest by one function, and install the same snapshot. `cluster restore` uses that
  function too. It checks the promise itself: the latest must name each job that another retains. The price is that an upgrade needs all
  coordinators, and that a very old disk, or a deposed leader's unacknowledged job, stops it until the operator removes that ledger.

## Revoked coordinators

A server never reports its own revocation. A client therefore asks its listed coordinators beside its first call, and accepts no
answer before a majority has answered or all have been tried. One that reaches only the revoked server has no other source. Requiring
the majority would lock out each credential that lists two replaced machines. That case is a limit of any client: it
receives the same messages whether or not the revocation has happened, so it must accept both or refuse both. `--lifetime` bounds it.

## What is no longer detected

Old directories that are copied back onto a majority keep their ID. A disk from after that backup can then win an election. This is the
loss of a majority of the disks, which the promises exclude. The simulation of such disks was removed with the term records, and the
scenarios in `test/cases/testdata/operations` now restore with the command. Workers and storage nodes
[detect most such copies](bugs/cluster-directories-copied-back.md).

## A majority of empty disks

A replaced machine that started with its disk, beside empty ones at its peers' addresses, forked the cluster: to all three, that is the
loss of two disks of three. Such a group now waits, and the recovery is `cluster restore`, which makes a new ID.

A new or restored cluster also begins with one disk. Two ways to tell it apart:

- That disk permits a majority of empty ones until its first commit. If it dies just then, it keeps the permission while the others work.
- **Chosen:** empty coordinators copy it, and nobody starts Raft until each has durably given up the permission to be copied. Only a disk
  that was replaced before the cluster ever started keeps it, like an unused founding token.

The operator's copy of the revocations (`revoked-*/`) only served restores under the old authority, and is deleted.
