# A correct result is discarded after a sibling has recorded the script

Found by `make test-staged`, in one of two runs. No release has the bug.

- **Showed:** a violation of `no-repeated-work`. The leader discarded the result of a `selection` unit, and granted the unit again 2 s later.
- **Cause:** the unit was granted with the script as its trace. Its sibling then committed the recording, and the comparison of
  [input hashes](operations-03-stale-result.md) accepted only recorded traces.
- **Fix:** it also accepts the submitted script.
- **Cost:** one more hash for such a unit.
- **Test:** `TestGrantStaysValidWhileSiblingsRecordTheScript`.
