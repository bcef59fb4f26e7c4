# A Go program's verdict outlived its inputs

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** a broken program passed from the cache after its settings file had changed, or where `--sandbox-read` was missing, and was `fixed` after a weaker argument.
- **Cause:** the program's file alone identified its check.
- **Fix:** its results are not reused, and the check's hash covers its arguments and readable files. The trace lists the paths of `--sandbox-read` with the hashes of the regular files, and each
  target process compares them.
- **Failed first:** only the digest of the probe, which missed settings that matter in other states; only the existence of a directory; and the files
  that inotify shows to be opened, which include those of other processes. For a directory, the target now repeats the probe on three images.
- **Cost:** each target process hashes those files. Specs have the optional field `is_program`, and traces the workload file `.crashcut-local-files`.
- **Limit:** a change in a directory is missed if those images do not show it, or with another build in `--target`. `record --disable-sandbox` lists nothing.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`, `TestCheckHashCoversTheArgumentsOfAProgram`.
