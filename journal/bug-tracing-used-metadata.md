# A checker that uses block counts or many times passed

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** a test for one particular `st_blocks`, or of the newest of over 16 opened files, missed a broken program.
- **Cause:** `stat` returns all fields, so their values were only sampled.
- **Fix:** the mask of `statx`, which `stat` and `ls` use, and properties on Python's `os.stat_result` show the use. It gives exact block counts, or a run
  with each file as the newest.
- **Cost:** 2^n runs for n unsynced pages, or one per file, for those checkers. The blocks of `ls -s` are still sampled, because a logged listing made a correct job UNKNOWN.
- **Still open:** installed Python libraries, of which `filecmp` and `shutil` read times in vain, and other programs, such as `du` (case `tracing/compiled-block-count`, `TestSelectingNewestOfManyOpenedFilesIsRefused`).
- **Test:** `TestUseOfTimesAndBlockCountsIsSeen`, case `tracing/particular-block-count`.
