# A rename that overlapped an open gave a refused or a wrong trace

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** 35 of 36 recordings of a log rotation were refused. If the rotated file is removed later, the trace was silently wrong, as
  the test's first log shows.
- **Cause:** strace names an open's file at its return, and overlapping calls took the order of their returns.
- **Fix:** an open whose path a pending rename moves uses that path. The other races are reversed one by one while that reduces the
  contradictions with the paths of later writes and with the final files. A remaining contradiction is an error.
- **Failed on the way:** reversing only pairs left 1 of 200 recordings refused, in which the last rename had to pass two others.
- **Test:** `TestRenamesAndOpensTakeTheOrderThatTheirEffectsShow`.
