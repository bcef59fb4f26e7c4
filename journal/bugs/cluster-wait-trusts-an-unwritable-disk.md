# `nodes wait` trusted a read-only or stalled disk

Found by the independent test of the cluster at d993e7a. After the permitted stop of another coordinator, the cluster halted.

- **Cause:** the verification only read, and an idle follower writes nothing else.
- **Fix:** each verification round also writes, syncs and removes a file.
- **Cost:** one sync per node and round.
- **Limit:** the file is in the blob directory, so a ledger on a separate disk is not tested.
- **Test:** `TestNodeThatCannotWriteIsNotVerified`.
