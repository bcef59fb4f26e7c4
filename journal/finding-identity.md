# The identity of a finding, and the evidence for a fix

## Problem

At 0a65bac an ID held the layer, the damage, the ordering kind and each side's call and function name. Over the 38 broken
forms of `night forms`, 7 IDs each covered two to six unrelated patterns, so one accepted risk hid bugs that nobody had seen.
A cause was `fixed` whenever its ID was absent, also under another model or with the check deleted.

## Options for an application's ID

| option | why not |
| --- | --- |
| add the script's name or hash | a resubmission, or a comment, gives a new ID |
| add the witness's path | one loop over three names gives three findings, and the seed selects the witness |
| add both sides' call stacks | the second side is one of several consequences, and each execution shows another |
| **the call at fault alone, with its stack, identifiers and paths** | chosen |

Only the last was built. The call at fault is the first unsynced call on the file, or the call that publishes too early. Its
paths are those of every call at its site, so no schedule changes them, and a new file in the same loop changes the ID, which
fails safe. Traces did not store call stacks, so version 2 adds them.

| 38 forms, at three seeds and a second size (2 and 5 ranks) | 0a65bac | now |
| --- | --- | --- |
| IDs that unrelated patterns share | 7 | 0 |
| forms whose IDs change with the seed | 0 | 0 |
| forms whose IDs change with the size | 2 | 0 |

## What failed

- The whole destination of a later rename made the ID depend on the rank count, where ranks archive into different
  directories. Only its base name counts.
- Different IDs were not enough. Two mistakes behind one `fail` call are one class, and the second was only a further ordering
  of the first finding. It is now a finding of its own.
- That split first gave a false second finding. The search for further orderings adds the first one's edges, and shrinking
  under them keeps losses that the failure does not need. It now shrinks again without them.
- A missing barrier got two IDs, because "the sync exists" was read from the forcing event, which can be another rank's
  `fsync`. It is now read from the rank's own calls.
- Dropping the second side from a file system ID, for a write that nothing syncs, did not join the three IDs that three
  executions gave the mutant `entry-stored-as-content`. The lower layers keep their IDs.

## Evidence

The hash of the check covers the syntax trees that `check` and `restart` reach, not the file. A hash of the file would make every
edit of `run`, which is what a fix is, `unverified`. A fix that changes the restart logic is `unverified`, because it cannot be
told from a weakened check.

# Two keys

## Problem

At 36b1068 one ID served both acceptance and comparison. It was too wide for the first: two writes to one file, `/fort.6` and
`/fort.20`, and two storage bugs that lose the same `write` each shared one. It was too narrow for the second: 12 of a night's 17
new causes were known ones under another directory name.

## Options for the ID that an acceptance names

| add | result |
| --- | --- |
| the failing assertion | not built: one missing sync fails several, and the witness selects which |
| every literal of the call stack | not built: other data or sizes would void an acceptance |
| the build's hash, below the application | not built: an ID must survive a rebuild |
| **a constant offset, the next mark, rename or removal, the numbers that the script spells out in paths, and only the unsynced files of a site** | chosen for the application; none depends on the schedule |
| **the workload's distinct changes, by call, path pattern and length** | chosen below it: a trace shows the lost call, and never the missing one |

Two storage bugs that lose the same call in the same workload still share an ID; nothing in a trace separates them. A suite has one
finding per cause, whose ID is the sum of those of its failing executions. The sum is commutative, and a further bug changes it.

An ID of 36b1068 accepts nothing, because it can cover several bugs. Reports keep it as `former_id`, which matches stored baselines
and witnesses, and names the replacement of a stored acceptance.

## The cause ID

It has no paths, and the stack ends at the innermost function that makes both calls of the cause. The innermost frame alone would
join all callers of a helper that only writes. Unrelated main files all have a `run` with `io.write(file, ...)`, so there the
identifiers of the check count too.

## Calls and files that matter

The second call of an atomicity was the one after which the whole run passes again. Where updates overlap, that is the end of the
last one. Restricting the search to the leaves of the damaged file fails, because a leaf's file is only the one read last. Continuing
one rank in down-closed sets fails too, because each server's order pulls in the others. Evaluating the guard with all
other files or ranks held at the witness [depended on the division](bugs/commands-K17-division.md), so in that case the call is now the own rank's copy of the second. The explicit engine has no guard, and keeps the earlier rule.
