# A moved object had two names after `recover` had accepted an earlier copy

- **Found by:** the independent test of stripefs at 9bdd6d9a; the cycle by the test of this fix.
- **Symptom:** the `unlink` of either name destroyed the file. If two directories had exchanged their nesting, `recover` failed with `more than 4096 rounds`.
- **Cause:** the copy of a move's source has the old name, and no intent.
- **Fix:** before the repair, `RemoveCycles` removes the back edges of a depth-first search, which no path needs. After it, `AcceptDisks` removes each name without which its object
  is still reachable, those on the copy first. Of two names of a reachable object at least one is outside a spanning tree, so exactly one remains.
  The copy of a destination leaves no name: see stripefs-accepted-copy-deletes-moved-object.md.
- **Rejected:** the removal of all duplicates before the repair, which could undo a committed move that has replaced a file.
- **Cost:** `recover` reads each entry once more, and keeps the names in memory.
- **Test:** `TestAcceptedCopyLeavesOneNameOfMovedFile`, `TestAcceptedCopyLeavesNoCycleOfDirectories`.
