# A rule names the work name through which initial files are removed (open)

- **Found by:** the independent test of the tracer, the gate and decoded fields at 69d6a064.
- **Symptom:** after `mv a work; gzip <work; rm work`, the rule names `work`, so the same bug in `b` is `known`.
- **Cause:** `leavesTemporaryName` takes an initial file for a temporary one that an earlier run has left. 48c084dd added that for
  `clients/stale-temporary-file-makes-a-rule-cover-another-file`, whose calls have the same shape. b8e0d463 has the bug too.
- **Tried:** without that branch, the other case is a false pass instead.
- **Test:** `clients/renamed-and-removed-file-hides-a-new-bug`, expected to fail.
