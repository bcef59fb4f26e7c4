# `record` erased a Go program's log, or refused the program

- **Found by:** the independent test of the fixes for traced programs. A regression from tracing-12-program-arguments.md.
- **Cause:** the probes of `Restart` ran `main` again, with its arguments and the user's write access.
- **Fix:** Landlock limits each unsandboxed probe's writes to a scratch directory; without Landlock the probes are omitted. An argument that
  names an open output file is stored as `/dev/null`.
- **Failed first:** if `main` failed in the read-only working directory, the reference probe used an empty one. That hid optional settings, so a
  broken program passed. A mirror that copied changed files recursively took `/run.log` for a prefix in `/`, and exhausted the memory on `/proc`.
- **Second fix:** that probe runs in a tree of symbolic links without the entries that the recording has changed. If `main` fails as a target, an
  argument that names an output directory is stored as `./`, and the comparison with the mirror shows inputs in it.
- **Limit:** the mirror lacks a file that the program both reads and rewrites.
- **Test:** `TestGoProgramKeepsItsLogFile`, cases `regressions/03` and `tracing/derived-output-path`.
