# `record` dropped settings that a Go program finds by a listing, an absolute path or its standard input

- **Found by:** the independent test of clients at 7e523be5 (`go-program-loses-its-settings-file`).
- **Symptom:** the program ran with its defaults, and passed.
- **Cause:** only the lookup of a name was compared with the user's files, and an absolute path in the scratch directory only with `HOME`.
- **Fix:** a listing counts as a lookup of each name that the user has in that directory, except in `os.RemoveAll`, which is told by its `O_NOFOLLOW`.
  The scratch directory stands for the working directory and for `HOME`. A read of descriptor 0 is refused if `record` has a pipe or a file with data
  there. The lookups of the sandbox's init process, which builds its root in the scratch directory, no longer count.
- **Cost:** a program that lists its working directory is refused if the user's has a file, whatever it looks for.
- **Test:** the case, and `TestGoProgramCreatesATemporaryDirectoryThatTheMachineHas`.
