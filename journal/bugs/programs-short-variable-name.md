# `record` dropped an undeclared variable with a short name

- **Found by:** the independent test of clients and connectors (`programs/short-variable-name-is-silently-dropped`).
- **Symptom:** with `SYNC=off` and without `--env`, a Go program was recorded with its default, and passed.
- **Cause:** a name was exempt if the bytes of the recorder contained it, as they do for most short names.
- **Fix:** a name also counts if it is a whole string constant of package `main`, of a module that the recorder does not link, or of a
  package-level variable that the recorder lacks. A reference to a constant has its address and its length, in the code for amd64 and arm64 and in the data.
- **Failed attempts:** comparing the counts of a name in both executables refuses `TERM` for a program that mentions `SIGTERM`. The hook of
  `os.Getenv` is internal to the standard library.
- **Limit:** a name that the program computes is in no executable.
- **Cost:** each rank parses its function table, in under 0.3 s on a loaded machine.
- **Test:** `TestGoProgramNamesShortVariables`, and the case.
