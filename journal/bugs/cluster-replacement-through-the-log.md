# Replacements outside the log lost jobs

Found by the independent tests of three earlier fixes to membership.

## How it showed

| case in `operations/` | loss |
|---|---|
| `03-failed-attempt-evicts-original` | A stopped `--replace` had reached one partitioned member, which later evicted the original machine. |
| `04-emptied-replacements-replace-again` | Two machines with a leftover `--replace` evicted two of three members at once. |
| `abandoned-replacements-without-contact` | An empty member joined two replacements that a restore had undone. |
| `01-abandoned-pair-with-leader` | The same, although those two had reached the restored cluster, because they had a leader. |

## Cause

A process took a slot by saying so, and each member passed on the greatest occupant that it had heard of. Nobody agreed to a replacement, and
it belonged to no history. The earlier fixes ranked and filtered such statements.

## Fix

The invariant: **a member puts another machine into a slot only if a committed log entry says so.** replication/replacement.go has the rules.

1. *Agreement.* The only source of a new generation is the application of an entry. A replacement's envelopes are requests, and nobody is believed
   about its own slot. So an attempt that reaches a minority leaves at most an uncommitted entry, and of two attempts the first entry wins.
2. *No loss at the change.* The entry is committed after all earlier ones, on a majority. From then on the slot is a member that restarts with an empty
   disk, which recovery.go already covers. Raft's voters never change.
3. *No live member is evicted.* The leader proposes only after 1.8 s without a report from the occupant, counted from its election. A leader without a
   quorum has stepped down by then.
4. *The wait still ends.* With one of three dead and another restarting, there is no leader to commit anything. That had ruled out the log. A repeated
   request now waives the report of the silent occupant. The waiver is in memory, and lapses after 0.9 s. It is harmless for an intact disk, which
   needs no query. Otherwise it is safe if the declared disk and the lost ones are a minority. It is refused if that disk and the emptied ones are a majority.
5. *Histories.* An empty disk or a backup contradicts no history, so only the operator can say which one is meant. A member believes a sender only if its
   disk or its credential names it. In discovery it also believes a founding member, which no restore can have undone. A restored credential names no abandoned
   replacement. One abandoned replacement does nothing even if it is named, since it cannot confirm itself.
6. *No unchecked path.* The reply to a replaced machine was a bare list of members, and an envelope whose log could not be compared was merged during the
   query. Both now pass the comparison of histories before they change an address.

A replacement that leads now also asks the members that do not answer it whether they work without it.

Deleted: `JoinedGeneration` with its second query, and the counts of mentions in discovery. `ConfirmMembers` decides for the node and for discovery.

## What cannot be fixed

- **Two abandoned replacements, and a credential that still lists one.** Let A be empty, with the credential A, D, E, and let only D and E answer. If there was no
  restore, this is the promised repair of one lost disk, and A must join. If A, B and C were restored while D and E were cut off, the three have the same
  disks, files and messages. No rule can act differently. The case is `operations/abandoned-replacements-in-credentials`. B and C now keep running, and log the contradiction.
- **A leftover `--replace` on an emptied machine** is the same input as a new one. It takes effect if that coordinator is silent beside a working majority, and
  counts as one lost disk.

## Cost

- Raft log version 4, for the new entry. Versions 1 to 3 open unchanged.
- A replacement joins up to 1.8 s after the old machine has stopped, or 3.6 s if it must end a wait. It no longer replaces a running one.
- A single survivor of three cannot get two replacements at new addresses. Empty coordinators at the old addresses still recover from it.
- An emptied coordinator whose credential lists no other present member waits for an update, as in 0f8e7ff.
  See cluster-weakened-membership-tests.md.

## Failed on the way

The simulation halted at seed 0. It replaced one member before another had ever got an entry, which looked like two lost disks. Making the simulation wait for
that entry only hid the bug. A disk now records that it has founded the group or has once caught up. A term would not do: an emptied disk gets one before it has the log.
The simulation now stops the replaced machine within 8 s, since a live one is not evicted. 480 seeds pass.

The independent test of this fix found three more:

- An old disk at an address that had left and rejoined could never compare its peers' logs. Its answer now discards its earlier report (`TestBackupRejoinsAtAReusedAddress`).
- Three of five knew different incarnations of the two dead ones, and discarded each other's reports forever. They now relay the incarnation of a waived slot
  (`TestReplacementsJoinAlthoughMembersKnowDifferentIncarnations`).
- A request was saved before it was committed, so a corrected `--replace` was ignored. A replacement now saves nothing until it has joined
  (`TestUncommittedReplacementLeavesItsLedgerUnchanged`).

## Tests

The four cases, replication/replacement_test.go and the simulations.
