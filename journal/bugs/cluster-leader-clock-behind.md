# A leader whose clock was 31 days behind refused all clients

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** each `submit` exited with 5, and the leader never handed over, because its open connections stayed valid.
- **Cause:** a handshake refused a certificate before its start, which is 30 days before its issue.
- **Fix:** both sides verify a certificate with the default lifetime as of its start if their clock is earlier. Expiry is unchanged.
- **Failed attempt:** the same for all certificates. One with `--lifetime 12h` from a machine whose clock was a year ahead was then valid for a year (the independent test of
  the cluster at fb13d592). A verifier cannot tell that from its own clock being behind. An issuer's error of up to 30 days still extends a credential, as in 76ef93c.
- **Rejected:** a transfer of the leadership by comparing clocks. With one coordinator dead, nobody can tell which of the other two is wrong.
- **Test:** `TestHandshakeWorksWithAClockThatIsBehind`.
