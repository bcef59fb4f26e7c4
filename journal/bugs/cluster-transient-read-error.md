# One read error removed a blob's copy

From a lead of the independent test of the operator's tools at 96954ca.

- **Showed:** after `EIO` in a verification, the file was gone, even if it was the last copy.
- **Cause:** a read error counted as corruption.
- **Fix:** the copy no longer counts, but its file stays until a repair replaces it. The first version lost the base of a patch; see
  cluster-base-of-an-unreadable-patch.md.
- **Test:** `TestCopyOutlastsATransientReadError`.
