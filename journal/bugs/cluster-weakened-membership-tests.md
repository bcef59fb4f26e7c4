# Two tests of membership had become weaker

Found by the second reader of cluster-replacement-through-the-log.md.

## The emptied coordinator

`TestEmptyCoordinatorRejoinsAfterAllItsPeersWereReplaced` had been given an updated credential. Its scenario of 96954ca is back, as an
expected failure. It then makes the update, and requires the coordinator to join.

The product stays as it is, because each fix reopens a loss. A is empty, its credential lists A, B and C, and only D and E answer, with a leader.

| history | A must |
|---|---|
| D and E have replaced B and C | join them |
| the same, but then A, B and C were restored from an earlier backup and accepted jobs, while D and E were cut off. B and C are now unreachable | wait, or it serves the abandoned history (`operations/abandoned-replacements-without-contact`) |

A, D and E have the same disks and messages in both. A key, a signed chain of replacements or a nonce of the founding is the same too, since the
histories agree until the restore. A timeout only makes the loss need a longer outage. So the operator has to name the members. If only
`DIR/ledger` is lost, `DIR/has-replacements` names them.

## The simulation

It had been given current credentials, and stopped a replaced machine within 8 s. Each simulation of the fault model now also runs its seeds with
`defersCleanup`, the conditions of 96954ca: all credentials list the founders, and a replaced machine runs until the next replacement.

All assertions hold in that mode, throughout. Only the deadline for completion gets help, if the jobs and ledgers are not complete 30 s after the last
fault. A machine whose replacement is still uncommitted is then stopped, since `--replace` does not evict a running coordinator. A machine that knows no other present member, which is
the bug above, restarts with a current credential. The deadline itself is unchanged. 600 seeds pass; they needed 260 such stops and 2 such updates.
