# A Go program's verdict outlived its inputs

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** a broken program passed from the cache after its settings file had changed, or where `--sandbox-read` was missing, and was `fixed` after a weaker argument.
- **Cause:** the program's file alone identified its check.
- **Fix:** its results are not reused, and the check's hash covers its arguments. If it needs `--sandbox-read`, or `record` has no sandbox, the trace stores
  the digest of the probe, which each target process compares with its own.
- **Cost:** three more images per process of such a program. Specs have the optional field `is_program`, and traces the workload file `.crashcut-probe`.
- **Limit:** another build in `--target` is not compared.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`, `TestCheckHashCoversTheArgumentsOfAProgram`.
