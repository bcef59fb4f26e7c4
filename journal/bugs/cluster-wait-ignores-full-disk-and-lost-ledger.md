# `nodes wait` ignored a full disk and a removed ledger

From two leads of the independent test of the operator's tools at 96954ca.

- **Showed:** it returned 0 while a node's disk was full, and after `DIR/ledger` of a running coordinator had been removed. With three
  coordinators, the stop that it permitted then left one node that accepts blobs, or one ledger on disk.
- **Cause:** it compared only the blobs that a node had. The coordinator went on writing to its unlinked log.
- **Fix:** a node is ready only with `--minimum-free-bytes` free, and if the log at its path is the open one and its snapshot exists.
- **Rejected:** to stop such a coordinator. If all ledgers were removed, that would lose what restarts in turn can still save.
- **Cost:** the command waits for a full node even where enough others have space, as it does for a dead one. It does not read the ledger's content,
  which a start verifies.
- **Tests:** `TestFullNodeWithItsShareIsNotReady`, `TestRunningCoordinatorWithoutItsLedgerIsNotReady` and `TestCheckFilesDetectsEachMissingOrReplacedFile`.
