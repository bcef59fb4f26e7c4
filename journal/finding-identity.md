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
