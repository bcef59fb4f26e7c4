# `record` took a rank's own files and pipes for the user's, and missed three of the user's inputs

- **Found by:** the independent test of builds at e6d85558 (`record-refuses-private-listing-and-child-pipe`, `go-program-loses-its-piped-input`, `variable-in-a-struct-tag-is-dropped`).
- **Symptom:** a program that lists `os.TempDir()`, or whose child reads its own pipe, was refused. One that tests its input for a pipe, opens `/dev/stdin` or lists through `os.Root` passed without its settings.
- **Cause:** `TMPDIR` was the directory that stands for the working directory and `HOME`. Any descriptor 0 counted as the rank's, which was `/dev/null`. `O_NOFOLLOW` alone counted as `os.RemoveAll`.
- **Fix:** `TMPDIR` is a directory of its own. If `record` has an input, the rank gets an empty pipe, and only a read or an open of that pipe counts. `os.RemoveAll` also has `O_DIRECTORY`.
- **Left open:** a short name of a variable inside another string; see programs-variables-in-texts.md.
- **Cost:** a program that reads its input only if it is a pipe needs `</dev/null` where `record` inherits an unrelated pipe.
- **Test:** the cases.
