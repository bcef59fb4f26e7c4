# A coordinator could not start on a full disk

Found by the independent test of disk faults at 0f8e7ff. The start removed `blobs/incoming`, and a full XFS could not create it again.
After a restart of all, the other two waited for that coordinator. `durable.MakeEmptyDirectory` now keeps the directory, at no cost.

Test: `TestRestartKeepsTheTemporaryDirectory`.
