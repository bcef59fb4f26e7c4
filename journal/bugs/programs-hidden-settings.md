# `record` ran a Go program without its settings

- **Found by:** the independent test of clients and connectors at 76ef93c (`go-program-lists-hidden-directory`, `go-program-loses-settings-in-home`).
- **Cause:** only the failed lookup of a regular file was refused, and a path below the sandbox's `HOME` was not compared with the user's.
- **Fix:** `hiddenLookups` covers both. A directory counts only if the rank has not created its own by the end, because `MkdirAll` looks first.
- **Still open:** `short-variable-name-is-silently-dropped`. Names that occur in the recorder's executable are exempt. Comparing their counts would
  refuse `TERM` for a program that mentions `SIGTERM`; a fix needs the arguments of `os.Getenv` from the program's code.
- **Test:** the cases.
