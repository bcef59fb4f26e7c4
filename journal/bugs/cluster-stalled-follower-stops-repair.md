# A stalled disk on the first coordinator stopped repair on all storage nodes

Found by the second independent test of the cluster at 0f8e7ff. The first request for the live blobs consumed the whole listing's timeout. The
next coordinator is now asked every 1.5 s. A listing that takes longer is therefore computed several times.

Test: `TestLiveBlobsAreListedWhileTheFirstCoordinatorIsStalled`.
