# A Go program's verdict outlived its inputs

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** a broken program passed from the cache after its settings file had changed, or where `--sandbox-read` was missing, and was `fixed` after a weaker argument.
- **Cause:** the program's file alone identified its check.
- **Fix:** its results are not reused, and the check's hash covers its arguments. The trace lists the paths of `--sandbox-read` with the hashes of the regular files, and each
  target process compares them.
- **Failed first:** comparing the digest of the probe. It missed settings that matter only in other states, and depended on the build.
- **Cost:** each target process hashes those files. Specs have the optional field `is_program`, and traces the workload file `.crashcut-local-files`.
- **Limit:** of a directory, only the files that inotify shows the probe to open are compared, in up to 4,096 subdirectories. Its existence alone gave a false pass.
  `record --disable-sandbox` lists nothing.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`, `TestCheckHashCoversTheArgumentsOfAProgram`.
