# A correct listing cache made all lookups conflict

- **Found by:** the independent test of builds at 7a74626a. It came with the probe of added fields (34cc46d0).
- **Symptom:** a build that returns a directory's version with lookups and listings, and uses only the latter, had no verdict for `examples/checkpoint.star`.
- **Cause:** the probe put the changed field of the audited lookup into the responses to all operations, so the listing's result changed.
- **Fix:** only the responses to the audited operation change. A cache that a lookup validates is still detected.
- **Test:** `builds/correct-listing-cache-has-no-verdict`, and `version-of-a-cache` in `TestFootprintAuditCoversAResultInANewNumericField`.
