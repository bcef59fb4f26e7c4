# A revoked storage node kept receiving blobs

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** after `cluster revoke`, it got all 21 new builds and scripts, and was listed as ready.
- **Cause:** only servers test revocations, and the node ignored its rejection.
- **Fix:** it exits within 2 s, as a worker does.
- **Open:** whoever controls a listed address and runs another program there still gets uploads, until the address leaves the credentials. Developers do not get the revoked keys.
- **Cost:** none.
- **Tests:** `TestRevokedStorageNodeStops`, and `TestClientRejectsARevokedServer`, which is expected to fail.
