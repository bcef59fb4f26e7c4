# An optional import hid a finding

- **Found by:** the independent test of the fixes for traced programs. A regression from tracing-K09-file-times.md.
- **Cause:** each failed import after the last file access of a failing checker counted as missing software.
- **Failed first:** a purely syntactic test of the handler. It took `status = 2` and `module = None` for fallbacks, which gave false findings, and
  missed `except Exception`.
- **Fix:** a module is optional if the checker passes the files of the uncrashed run after the same failed import, or if the handler binds the
  imported name to a substitute, or to `None` while only plain calls under `if module:` use it. A bare `pass` may hide a plugin,
  so `TestCaughtImportErrorIsNoVerdict` now expects no verdict for it. Imports before the fork point count too.
- **Cost:** two more runs per checker process that lacks a module and fails. Without those two forms, an import that only damage reaches, or a
  failure of the uncrashed run, gives no verdict (`TestImportWithAnAlternativeBranchKeepsTheFinding`). That is a regression, which is kept because the false findings were worse.
- **Undone:** allowing a message in the handler or in a branch for the missing module. The independent test at 2ac666b got a false finding
  for a required module (case `tracing/missing-module-message`). Case `tracing/optional-import` stays open.
- **Test:** `TestImportWithFallbackKeepsTheVerdict`, cases `regressions/02` and `tracing/broad-import-fallback`.
