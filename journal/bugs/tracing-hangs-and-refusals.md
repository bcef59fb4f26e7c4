# `trace` hung, or refused ordinary calls without their cause

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom and cause:** the open of a FIFO in a traced directory was a step, and blocked the steps of its reader. LeakSanitizer spun on an untraced thread. `mknod` of a regular file counted as a special file, and the removal of a traced directory was blamed on an untraced process.
- **Fix:** calls on a FIFO are no steps, leak detection is off, `mknod` is a creation, and the removal has its own refusal.
- **Failed attempts:** naming a file from `O_TMPFILE` stays refused, and is now documented. A creation followed by the writes would add crash states that the real calls do not have.
- **Test:** in `tracing/`, the cases `fifo-in-traced-directory-deadlocks`, `address-sanitizer-hangs` and `unlisted-refusals`.
