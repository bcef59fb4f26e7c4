# An omitted execution has a storage bug

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a recovery bug that needs another order of creations passed.
- **Cause:** executions of over 300 events were omitted if a heuristic saw nothing new in them.
- **Fix:** the heuristic is deleted. Only the test of a fix to a script still omits executions that the relaxed graph covers.
- **Cost:** with all fixes to executions, 120 jobs of night seed 5101 have 490 executions instead of 260, and take 274 core-seconds instead of 230 (one run each, loaded machine). No verdict changes.
- **Test:** the mutant `wrapped-stripes-deleted`, and `TestSelectorOmitsNoExecution`. The assertions that executions are omitted were deleted with the heuristic.
