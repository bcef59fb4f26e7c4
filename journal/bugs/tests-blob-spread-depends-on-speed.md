# A test of the blob store failed on an overloaded machine

- **Found by:** `make test-all` beside other work, at a load of about 350 on 32 cores. It has shown once, and is open.
- **Symptom:** in `TestBlobsSpreadOverAllNodesAndAnEmptyDiskIsRefilled`, a refilled node had 17 blobs in place of 11.
- **Likely cause (read, not reproduced):** a node that does not answer within `statusTimeout`, which is one second, counts as unreachable, and the others store substitute copies.
