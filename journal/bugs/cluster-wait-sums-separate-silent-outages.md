# A wait took several silent outages for one long one

- **Found by:** the independent test of the cluster after 5c5f5d4d.
- **Symptom:** `wait --retry-timeout 18s` exited with 5 after two pauses of all coordinators, of 11 s each, with 5 s of service between them.
- **Cause:** a held long poll ended an outage only if it failed within its 10 s, but a silent connection fails about 8 s after the last response.
- **Fix:** the limit applies to the leader's last response, not to the failure.
- **Cost:** none.
- **Test:** `TestLongPollOutlastsSeveralSilentOutages`.
