# mkdir -p hid a missing wait

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** a script without its `wait` passed if each process ran `mkdir -p logs`.
- **Cause:** `EEXIST` ordered the caller after the creator, although it continues in either case.
- **Fix:** after such an attempt, an untraced directory's existence shows only what precedes all attempts.
- **Limit:** this needs a lookup of the path after the `mkdir`, as `mkdir -p` and `os.makedirs` make. A bare `EEXIST` may elect the last process, so it still orders.
- **Test:** `TestOptionalCreationOrdersNothing`.
- **Still open:** `[ -d logs ] || mkdir logs`, and `os.makedirs` of a subdirectory, make the same calls as a poll that succeeds at once, so no rule on one log is right for both.
- **Tried:** an untraced directory orders only a process that has found it absent. That finds all three open forms (`TestIgnoredExistenceOfADirectoryOrdersNothing`,
  case `tracing/nested-makedirs`), but the correct programs in `TestOptionalCreationOrdersNothing` and `tracing/mkdir-before-rmdir` get findings. UNKNOWN would hit the same ones.
- **Fixed later:** `os.makedirs`. `sitecustomize.py` marks its calls in the log, so each directory that it finds counts as an optional creation, and a poll
  still orders (`TestMakedirsOfASubdirectoryOrdersNothing`, case `tracing/nested-makedirs`). `Path.mkdir(parents=True)` and an interpreter that ignores `PYTHONPATH` remain open.
