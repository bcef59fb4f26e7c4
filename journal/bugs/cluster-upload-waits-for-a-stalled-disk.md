# An upload waits 60 s for a node with a stalled disk

Found by the independent test of the cluster at d993e7a. 4 of 15 submissions with patches of 400 kB took 60 s, and then succeeded.

- **Cause:** the node answers the probe and the HTTP/2 pings from memory, so `sendEncodedBlob` gives it the timeout for a slow link.
- **Rejected:** a shorter timeout, or a second upload meanwhile. The client cannot tell this from a slow link, on which either would repeat each upload.
- **Fix:** a node sends the status 100 each second while it reads a body. That restarts the timeouts of all uploads to it, which share a
  connection. The special timeout is deleted; only the last node to be tried gets a long one.
- **Tests:** `TestUploadLeavesANodeWithAStalledDisk` and `TestUploadStaysWithANodeThatReceivesSlowly`.
