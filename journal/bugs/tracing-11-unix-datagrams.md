# Unix datagram sockets were matched by byte offset

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a truncated receive, or a second sender, gave a finding.
- **Cause:** the type came from strace's name of the socket, which is `UNIX` for several types.
- **Fix:** it comes from the creating call. A receive on a pair or a packet connection consumes a whole message. One on any other datagram
  socket follows all earlier sends.
- **Test:** `TestSynchronizationOrdersProcesses`: `truncated-datagram`, `unread-datagram`.
