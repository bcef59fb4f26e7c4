# A library that makes no write for empty data is BOUNDED (open)

- **Found by:** the independent test of builds at 7a74626a.
- **Symptom:** a correct library that writes in blocks is only `BOUNDED` if a rank saves 0 bytes.
- **Cause:** only a write shows that the library stores a rank's data unchanged, so empty data without one counts as encoded.
- **Rejected on paper:** to take all empty data as unchanged. A library that compresses writes a header for it, which would be a false finding.
- **Test:** `builds/skipped-empty-write-is-bounded`, expected to fail.
