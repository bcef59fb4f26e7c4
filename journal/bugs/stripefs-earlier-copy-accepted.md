# A server on an earlier copy of its directory served zeros

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** a synced file had one stripe of zeros after the directory of a storage server was replaced by a copy.
- **Cause:** the copy has the right membership, and nothing compared its age.
- **Fix:** each server durably records its last activation and flush, and the metadata servers keep the latest ones that they have seen. No client
  activates a server that is behind. The boot verifier does not serve, because each start of the copy advances it. For a snapshot of a running server see
  stripefs-snapshot-accepted.md.
- **Cost:** one more sync in the activation after a kill.
- **Test:** `TestEarlierCopyOfDiskIsRefused`; case `stripefs/earlier-copy-of-directory-is-accepted`.
