# Optional arguments made lazy methods enumerate

Found by the independent test of the cluster at 0f8e7ff. `text.startswith("Z", 1)` on 30 unsynced sectors left states unexplorable.

**Cause.** The lazy forms covered only the shortest signatures.

**Fix.** Bounds, `splitlines(False)`, `split(None, n)` and a `maxsplit` without effect reduce to those forms.

**Cost.** `strip` of non-ASCII characters, file data to the left of `in`, and an effective `maxsplit` above 16 still enumerate.

**Test.** `TestOptionalArgumentsNeedNoEnumeration`, and new productions of the differential grammar.
