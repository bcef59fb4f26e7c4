# `record` refused a program that appends to its log

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** the second recording of a program that opens its log with `O_RDWR|O_APPEND` failed.
- **Cause:** such a file counted as an output only after a change.
- **Fix:** it also does if it is empty, or unread and open for appending. That alone hid a catalog which `main` reads and appends to, so the reference probe gets a copy
  of each such file.
- **Test:** `TestGoProgramKeepsItsLogFile`, case `tracing/appended-input`.
