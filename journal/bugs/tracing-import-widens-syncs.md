# `import` turned an incomplete sync into a full one

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** a sync with `offset` but no `length`, a `length` of 0 or a misspelled field covered the whole file, and the job passed.
- **Cause:** each default was the strongest sync.
- **Fix:** such a line is an error, and so is an unknown field in the header. Other events still ignore unknown fields.
- **Test:** `TestJSONLinesErrorsNameLineAndCause`; case `tracing/import-widens-incomplete-syncs`.
