# A failure at the start or the end of a trace hid other causes at its line

- **Found by:** the search for a test of the limit in review-accepted-line.md, at bccd09f.
- **Symptom:** one `fail` rejected a log that `run` has not yet created, and a lost write. Only the first was a finding, so accepting it gave status 0.
  The same held beside a failure that no later call repairs, and for a second cause that needs a dictated schedule.
- **Cause:** such a cause names one call. The explanation then stopped searching the rest of the class, and the selection dropped the line as a suspect.
- **Fix:** both go on with the crashes outside that interval: those that have the missing call, or that precede the harmful one.
- **Later:** ../ordering-assumptions.md covers a cause whose crashes all fail at that line for a known one.
- **Test:** `TestFailureAtTheStartOrEndHidesNoOtherCause` in `cmd/crashcut`.
