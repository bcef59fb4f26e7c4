# A further seed made a known finding `new`

- **Found by:** the independent test of the gate's fixes at 1d73f18f. It is a regression of c8770e28.
- **Symptom:** `--seeds 3` against a baseline of `--seeds 2` failed `--fail-on new` for an unchanged script.
- **Cause:** each earlier job had at most one successor with its code, so the third job had no predecessor.
- **Fix:** a job without a predecessor continues an earlier job with the same code and settings and another seed.
- **Test:** `reports/further-seed-makes-known-finding-new`.
