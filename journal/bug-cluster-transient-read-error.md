# One read error removed a blob's copy

From a lead of the independent test of the operator's tools at 96954ca.

- **Showed:** after `EIO` in a verification, the file was gone, even if it was the last copy.
- **Cause:** a read error counted as corruption.
- **Fix:** the copy no longer counts, but its file stays. A repair replaces it, and a restart lists it again.
- **Cost:** such a file of an expired blob is collected only after a restart.
- **Test:** `TestCopyOutlastsATransientReadError`.
