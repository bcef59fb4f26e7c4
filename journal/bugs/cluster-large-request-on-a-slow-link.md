# A large request timed out on a slow link

From a lead of the independent test of the fixes to the cluster.

- **Showed:** each attempt ended after 20 s, although bytes kept leaving.
- **Cause:** only the parts of a response counted as progress.
- **Fix:** those of a request above 256 KiB count too. A smaller one fits the socket buffers even if the coordinator is dead.
- **Cost:** none.
- **Test:** `TestCallLastsWhileItsRequestIsSent`.
