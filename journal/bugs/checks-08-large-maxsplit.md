# A `maxsplit` above 16 enumerated

Left open by [checks-08-optional-arguments.md](checks-08-optional-arguments.md).

- **Showed:** `text.split("\n", 20)` on 30 unsynced sectors left states unexplorable.
- **Cause:** the only lazy form forked on the position of each separator.
- **Fix:** the text is split completely, and a counter over the fields selects the one that holds the rest. `rsplit` counts from the end.
- **Failed on the way:** counting the new list's entries gave a formula that the solver could not decide. Its length is that of the complete split, clamped.
- **Cost:** none. `rsplit` with a `maxsplit` and a separator of several bytes still enumerates.
- **Tests:** `TestLargeMaxsplitNeedsNoEnumeration`, `TestLargeMaxsplitMatchesStockInterpreter`.
