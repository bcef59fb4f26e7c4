# `record` ran a Go program without its settings

- **Found by:** the independent test of clients and connectors at 76ef93c (`go-program-lists-hidden-directory`, `go-program-loses-settings-in-home`).
- **Cause:** only the failed lookup of a regular file was refused, and a path below the sandbox's `HOME` was not compared with the user's.
- **Fix:** `hiddenLookups` covers both. A directory counts only if the rank has not created its own by the end, because `MkdirAll` looks first.
- **Then:** a program that made `/tmp/NAME` with `MkdirAll` was refused if the machine had that directory, because only the working directory counted
  as its own. A path in the private `/tmp` or `/dev/shm` now resolves to the scratch directory too.
- **Test:** the cases, and `TestGoProgramCreatesATemporaryDirectoryThatTheMachineHas`.
