# A revoked storage node kept receiving blobs

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** after `cluster revoke`, it got all 21 new builds and scripts, and was listed as ready.
- **Cause:** only servers test revocations, and the node ignored its rejection.
- **Fix:** it exits within 2 s, as a worker does.
- **Second fix:** another program with that credential still got uploads. The list of nodes now has the revoked keys, and each request for a blob
  tests its connection's certificate before the first byte. Such a node counts as dead. A worker or a running command learns the keys within a minute.
- **Open:** at a coordinator's address, such a program gets the requests of each client whose credential lists it. A client that reaches it first
  has nobody else's word, and to ask a majority first would not do either with an outdated credential.
- **Cost:** an optional header. A coordinator whose credential is revoked no longer serves its blobs.
- **Tests:** `TestRevokedStorageNodeStops`, `TestClientRejectsARevokedServer`, and `TestClientRejectsARevokedCoordinator`, which is expected to fail.
