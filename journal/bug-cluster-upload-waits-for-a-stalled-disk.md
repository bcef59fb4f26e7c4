# An upload waits 60 s for a node with a stalled disk (open)

Found by the independent test of the cluster at d993e7a. 4 of 15 submissions with patches of 400 kB took 60 s, and then succeeded.

- **Cause:** the node answers the probe and the HTTP/2 pings from memory, so `sendEncodedBlob` gives it the timeout for a slow link.
- **Rejected:** a shorter timeout, or a second upload meanwhile. The client cannot tell this from a slow link, on which either would repeat each upload.
- **Not tried:** to let the node answer with an error while its write is blocked.
- **Test:** `TestUploadLeavesANodeWithAStalledDisk`, expected to fail.
