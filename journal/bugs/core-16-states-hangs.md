# `states` hangs on a job that `check` has counted

Found by the independent test of the core at 0f8e7ff.

- **Showed:** for a check that compares the logs of 12 ranks, `states` printed no state in 19 minutes, and ignored SIGTERM.
- **Cause:** the tally tries five methods, but the index and the catalog counted only by `SearchPoset`.
- **Fix:** both run the methods in turn with a growing work limit, starting with the last one that finished. A branch of the
  index is counted only when a state needs it. Pivots are selected as before, so the states keep their indexes.
  `List` returns when its context ends, and abandons the count.
- **Cost:** a count of over 4 s now shares its time with the other methods, and restarts. The listing above takes 3 s.
- **Test:** `core/16-states-of-a-compiled-count` in `test/cases`, and `TestListReturnsWhenItsContextEnds` in `internal/count/listing`.
