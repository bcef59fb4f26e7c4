# A checker ran once per file

- **Found by:** the independent test of the fixes for traced programs. A regression from tracing-K09-file-times.md.
- **Symptom:** no verdict for a Python checker that reads 1,000 files.
- **Cause:** each file whose status the checker had was the newest in one run, and `open` calls `fstat`.
- **Fix:** beyond 16 files, that happens only if reversing the times changes which files it opens. This partly undoes the earlier fix.
- **Rejected:** ignoring `fstat`. Git and `shutil.copytree` call `stat` on each path.
- **Still open:** a checker that opens more than 16 files and judges only the newest (`TestSelectingNewestOfManyOpenedFilesIsRefused`).
- **Test:** `TestRunCountIsIndependentOfFileCount`.
