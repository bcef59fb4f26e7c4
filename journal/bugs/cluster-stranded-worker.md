# A restore at earlier addresses strands running workers

Found by a further independent test of the cluster at 0f8e7ff.

- **Showed:** jobs stayed queued until the worker was restarted.
- **Cause:** a client forgot its credential's addresses, and ignored earlier terms.
- **Fix:** after 15 s without a member list, each failure also probes those addresses, and any term is accepted.
- **Cost:** none.
- **Test:** `TestClientReturnsToTheAddressesOfARestoredBackup`.
