# `io.Copy` from a socket failed under `trace`, and left the user's file empty

- **Found by:** the independent test of traced programs at 76ef93c (`go-copy-from-socket-fails`).
- **Symptom:** `splice: invalid argument`. The first run is on the user's files, so the file was truncated and the received bytes were lost.
- **Cause:** the tracer denied each `splice` from a pipe into a traced file or the output. Go moves the data from the socket into a pipe of its own
  first, and falls back only if that first call fails.
- **Fix:** if the caller also holds the pipe's other end, the tracer duplicates the pipe's content with `tee`, and records the call.
  A pipe of another process is still denied, which happens before any data is taken.
- **Rejected:** denying the first `splice` too leaves a program without a fallback broken. Letting a call on an empty pipe block
  would stop all other steps, among them that of the pipe's writer.
- **Test:** `TestSpliceThroughTheProgramsOwnPipeIsRecorded`, and the case.
