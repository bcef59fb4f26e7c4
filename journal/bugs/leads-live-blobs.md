# Two mistakes in the list of live blobs

Both were suspected in the review of 0f8e7ff, and the second independent test of the cluster reproduced the first.

- A script error that the selection found late replaced the job's recording with an empty one, so the trace of its published findings was
  collected. That trace now stays as `ReplacedTrace`, and witnesses use it. Test: `TestLateScriptErrorKeepsTheTraceOfTheFindings`.
- An inline blob of `Unit.FixInputs` was pruned from the ledger and expected on the storage nodes, which would report it lost. Both lists
  now cover those inputs. Test: `TestInlineBlobOfAFixInputIsNotExpectedOnStorageNodes`.

Neither fix has a cost.
