# `record` erased a Go program's log, or refused the program

- **Found by:** the independent test of the fixes for traced programs. A regression from bug-tracing-12-program-arguments.md.
- **Cause:** the probes of `Restart` ran `main` again, with its arguments and the user's write access.
- **Fix:** Landlock limits each unsandboxed probe's writes to a scratch directory; without Landlock the probes are omitted. An argument that
  names an open output file is stored as `/dev/null`. If `main` fails in the read-only working directory, the reference probe uses an empty one.
- **Still open:** `main` is refused if it derives an output path outside its working directory (case `tracing/derived-output-path`).
  Replacing a directory argument would hide the inputs in it.
- **Test:** `TestGoProgramKeepsItsLogFile`.
