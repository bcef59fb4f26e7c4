# `cluster revoke NAME` ignores nodes

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** status 0, and the worker stayed.
- **Cause:** the key of a name did not apply to node roles.
- **Fix:** the command also sends a key for the nodes of that name.
- **Rejected:** widening the old key, since a stored one could then lock out all nodes at the upgrade.
- **Cost:** a revocation of a node by name under an earlier release must be repeated.
- **Test:** `TestRevocationsOutlastARestore`.
