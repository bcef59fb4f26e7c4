# Uploads just below 1 MiB timed out on a slow link

Found by the second independent test of the cluster at 0f8e7ff, with eight traces of 900 KiB over 1 Mbit/s. HTTP/2 reads a body in large
chunks, so the client saw no progress for over 8 s. A developer's upload of that size to a node that has just answered now has 60 s.

Cost: a node that hangs during such an upload is left after 20 s, when its ping fails, or after 60 s if only its disk has stalled.
Links below about 0.5 Mbit/s can still time out. Test: `TestSmallUploadOutlastsTheStallTimeout`.
