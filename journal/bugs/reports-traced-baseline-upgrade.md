# After an upgrade, a traced program's unchanged bugs were new

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** against a baseline of 0f8e7ff, each finding of a `--server` trace with a checker program was `new`.
- **Cause:** an earlier release lists other `files`, and was recognized by its engine version. A job without a target has none.
- **Fix:** such a job comes from an earlier release if its configuration has no seed.
- **Test:** `TestEarlierReleaseWithoutATargetKnowsAnUnchangedFinding`.
