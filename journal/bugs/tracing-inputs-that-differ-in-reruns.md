# Reruns had other descriptors and no network source, and were judged

- **Found by:** the independent tests of tracing at 76ef93c and of clients at 7e523be5.
- **Symptom:** a correct program was `FAILED` if it wrote a traced file through its standard error or through two descriptors with one offset, or
  with `curl URL | gzip >data/f`.
- **Cause:** the standard error of a rerun was always a pipe, and each descriptor was opened separately. The control run compared only the kinds of calls.
- **Fix:** a traced standard error is reopened like other descriptors, and `kcmp` finds the duplicates.
- **Failed attempt:** for the network source, no reruns if the baseline had connected to an outside address and a control run wrote another number of bytes.
  A refused or UDP `connect` and a PID file then hid a missing wait, as the independent test of the gate at a51e94e2 found. It is reverted: a length can
  vary for any reason, also beside a server that replies, so neither counting only replies nor ignoring digits would remove the false pass.
- **Rejected:** forbidding reruns after any such connection, or comparing contents. Name services are optional, and many files have timestamps, so both
  would hide missing waits of ordinary programs.
- **Remains:** the network source is a known issue. A fix must show that received data reaches a traced file, or replay that data.
- **Test:** `TestTracedStandardErrorKeepsItsWritesAndItsSharedOffset`, `TestOptionalServerAndVaryingLengthKeepReruns`, `TestRerunWithoutTheDataOfAServerIsNotJudged` (known bug); cases
  `tracing/inherited-descriptors-differ-in-reruns` and `tracing/connect-and-pid-file-disable-reruns`.
