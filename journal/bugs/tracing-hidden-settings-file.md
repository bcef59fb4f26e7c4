# The sandbox silently hid a file from `Program.Restart`

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Symptom:** a program with an optional settings file passed, because its restart checked fewer files.
- **Fix:** `record` runs the probe of tracing-12-program-arguments.md inside and outside the sandbox, and refuses a difference. It takes
  the sandbox's flags for that.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`.
