# A checker's use of times or inode numbers went unnoticed

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** wrong verdicts for checkers that select the newest of five files, compare a file's time with its directory's, or compare inode numbers.
- **Cause:** a failing run had fewer variants than a passing one, ancestors caused none, and inode numbers were those of the scratch directory.
- **Fix:** all runs have the same variants, an ancestor causes the reversed one, and inode numbers have the order of the times.
- **Cost:** up to 15 more runs for a failing state whose checker has the status of 5 to 16 files, and one more if it has that of a file and its directory.
- **Test:** `TestDependenceOnOtherMetadataIsRefused`; in `tracing/`, the cases `newest-of-five-files-is-failed`, `file-newer-than-its-directory` and `checker-uses-inode-numbers`.
