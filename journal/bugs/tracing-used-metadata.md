# A checker that uses block counts or many times passed

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** a test for one particular `st_blocks`, or of the newest of over 16 opened files, missed a broken program.
- **Cause:** `stat` returns all fields, so their values were only sampled.
- **Fix:** the mask of `statx`, which `stat` and `ls` use, and properties on Python's `os.stat_result` show the use. It gives exact block counts, or a run
  with each file as the newest.
- **Cost:** 2^n runs for n unsynced pages, or one per file, for those checkers. The blocks of `ls -s` are still sampled, because a logged listing made a correct job UNKNOWN.
- **Still open:** installed Python libraries, of which `filecmp` and `shutil` read times in vain, and other programs, such as `du` (`TestSelectingNewestOfManyOpenedFilesIsRefused`).
- **Second fix:** a file of up to 16 pages gets every block count, whatever the program (case `tracing/compiled-block-count`). The SQLite example went from 5.8
  to 7.1 core-seconds, in single runs.
- **Tried:** making each of any number of files the newest. It finds the dependence, but 100 files need 101 runs per image instead of 2, which is
  tracing-run-per-file.md again.
- **Test:** `TestUseOfTimesAndBlockCountsIsSeen`, case `tracing/particular-block-count`.
