# `cp` of a file that the command had generated was refused

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** strace does not print the data of `copy_file_range`, and untraced files had no content in the model.
- **Fix:** an untraced file has a replica from its truncation on, for as long as the log determines its content. The position of the
  standard input is read before the run.
- **Test:** `TestUntracedFilesAndLinksAreFollowed`.
