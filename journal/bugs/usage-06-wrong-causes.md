# A wrong second call, and many findings for one sync

Found by the independent tests of 0f8e7ff. The tests are in `test/cases/testdata`.

- `usage/missing-barrier-wrong-cause-at-48-ranks`: the scan for the repairing call has 32 steps, and missed the short passing interval at the
  next barrier. It now tests that barrier first.
- `usage/one-missing-fsync-gives-15-findings`: the ID of a second crash had the paths that `restart` wrote after one first crash. It now has
  the stack without paths. Those IDs change, and their replacements are printed. A pattern for hexadecimal directories would have fixed one script.
- `core/unrelated-rename-blamed`: the edges of an unrelated atomicity kept its second call in a witness. That witness is now shrunk again in its own leaf.
- K18, `TestFilesOfACheckThatNamesNone` in `cmd/crashcut`: of two overlapping rewrites on one metadata server, both engines paired the first
  truncation with the other file's write. The cause now ends at the truncated file's own write.
