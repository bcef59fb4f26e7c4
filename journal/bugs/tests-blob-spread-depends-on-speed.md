# A test of the blob store failed on an overloaded machine

- **Found by:** `make test-all` beside other work, at a load of about 350 on 32 cores. It has shown once.
- **Symptom:** in `TestBlobsSpreadOverAllNodesAndAnEmptyDiskIsRefilled`, a refilled node had 17 blobs in place of 11.
- **Cause:** a node that does not answer within one second counts as unreachable, and the others store substitute copies, as they should. A timeout of 2 ms reproduces it.
- **Fix:** the test sets `ServiceConfig.StatusTimeout` to an hour. Its assertions are unchanged.
