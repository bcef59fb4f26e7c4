# Three structural collisions in a result of `join` passed

- **Found by:** `TestCollisionsOfJoinedFieldsMatchStockInterpreter`, which was written for the comparison with enumeration.
- **Symptom:** a check accepted a torn list of fields by the CRC of their `join` or `json.encode`, and the job passed.
- **Cause:** the search needs the variants of each range of the preimage, and which of them form a version. Three shapes lacked that.
  - If a field is one of several files, such as before and after a rename, a file that may be empty aligned as the empty text. Only its first sector became a variant.
  - If a flow has no variant of a field that equals the preimage, nothing aligned, and that counted as no collision.
  - Variants with one index counted as a version, but a short version of a long field shifts the indexes in its first sectors.
- **Fix:** `alignLongest` takes the variants of every case by their lengths. If a value that never equals the preimage does not align, a second pass aligns its
  entries by length, and takes those that exclude each other as variants of one range. The contents of each text are a version, whatever their indexes.
- **Cost:** each case of a choice is visited twice. The second pass has one query of the solver per group of optional entries.
- **Test:** that test, `TestJoinedFieldsCollideIfNoneHasTheChecksummedContent` and `TestLongJoinedFieldCollidesBesideAShortVersion`.
  `TestCollisionsOfVerifiedRangesAgreeWithWholeImages` makes the
  comparison for `sdk/verified`, and has found nothing.
