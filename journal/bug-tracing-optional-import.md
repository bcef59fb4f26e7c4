# An optional import hid a finding

- **Found by:** the independent test of the fixes for traced programs. A regression from bug-tracing-K09-file-times.md.
- **Cause:** each failed import after the last file access of a failing checker counted as missing software.
- **Fix:** it does not if a handler for import errors alone ends with an assignment, import, definition, `pass` or computed result.
- **Limit:** the test is syntactic. A fallback under `except Exception` still gives no verdict (case `tracing/broad-import-fallback`).
- **Test:** `TestImportWithFallbackKeepsTheVerdict`.
