# `strip` of non-ASCII characters and `data in constant` enumerated

Found by the independent test of the checks at 0f8e7ff.

- **Showed:** on 30 unsynced sectors, either operation left states unexplorable.
- **Cause:** neither had a lazy form.
- **Fix:** `strip` removes the ASCII characters lazily, and forks on each other one at an end. `in` extends only the prefixes of the data that
  the constant contains. Both stay within the budget of an enumeration.
- **Failed on the way:** as the only form of `in`, that took minutes on 6,000 lines with few contents each, which an independent test found. It now
  follows an enumeration that has overflowed (`TestMembershipOfLinesWithFewContentsIsEnumerated`).
- **Cost:** where both overflow, twice the work of an enumeration.
- **Still open:** a `maxsplit` above 16 (`TestLargeMaxsplitNeedsNoEnumeration`), and `in` with file data on both sides.
- **Tests:** `TestListedOperationsNeedNoEnumeration`, `TestStripAndMembershipMatchStockInterpreter`.
