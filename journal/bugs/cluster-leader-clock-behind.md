# A leader whose clock was 31 days behind refused all clients

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** each `submit` exited with 5, and the leader never handed over, because its open connections stayed valid.
- **Cause:** a handshake refused a certificate before its start, which is 30 days before its issue.
- **Fix:** both sides verify a certificate as of its start if their clock is earlier. None is issued for the future, so that start protects nothing. Expiry is unchanged.
- **Rejected:** a transfer of the leadership by comparing clocks. With one coordinator dead, nobody can tell which of the other two is wrong.
- **Test:** `TestHandshakeWorksWithAClockThatIsBehind`.
