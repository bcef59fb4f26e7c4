# `record` refused a Go program for its own directories

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** every program with a `Restart` was refused if `TMPDIR` was not below `/tmp`, and so was one that created and removed a directory whose name the user also had.
- **Cause:** the private `/tmp` counted as hidden, and a directory counted as created only if it existed after the rank had ended.
- **Fix:** `/tmp` itself is never hidden, and the listener also receives `mkdirat`.
- **Cost:** one notification per `mkdirat`.
- **Test:** in `programs/`, the cases `go-program-is-refused-with-own-tmpdir` and `go-program-is-refused-for-its-own-directory`.
