# Reruns had other descriptors and no network source, and were judged

- **Found by:** the independent tests of tracing at 76ef93c and of clients at 7e523be5.
- **Symptom:** a correct program was `FAILED` if it wrote a traced file through its standard error or through two descriptors with one offset, or
  with `curl URL | gzip >data/f`.
- **Cause:** the standard error of a rerun was always a pipe, and each descriptor was opened separately. The control run compared only the kinds of calls.
- **Fix:** a traced standard error is reopened like other descriptors, and `kcmp` finds the duplicates. The baseline notes each port or Unix socket to
  which it connects and on which none of its tasks listens. If there is one, a control run must write as many bytes, or there are no reruns.
- **Rejected:** forbidding reruns after any such connection, or comparing contents. Name services are optional, and many files have timestamps, so both
  would hide missing waits of ordinary programs. Data of equal length therefore remains a known issue.
- **Cost:** one more run for a program that connects to a server. If it also writes a varying number of bytes, it has only the observed schedule.
- **Test:** `TestTracedStandardErrorKeepsItsWritesAndItsSharedOffset`, `TestRerunWithoutTheDataOfAServerIsNotJudged`; case
  `tracing/inherited-descriptors-differ-in-reruns`.
