# An I/O error after 4,096 reads was a finding

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** a checker's failed read gave a finding.
- **Cause:** the reads of a widened run do not stop.
- **Fix:** a failure of such a run is repeated with observed reads, and must have the same status.
- **Cost:** one observed run per failing run of those checkers, within the same 60 s.
- **Test:** `TestReadErrorAfterManyReadsGivesNoVerdict`.
