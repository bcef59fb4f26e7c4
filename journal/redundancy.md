# Mirrors and lost servers

## Problem

Clients read a mirror only after an error, so the oracle never did, and a recovery that skipped mirrors of equal size passed. The correct
design copied chunks page by page, which takes one run per combination of a page's sectors, and was `UNKNOWN` after 14 minutes of the quick suite.

## Options

| option | finds | result |
|---|---|---|
| compare the local files of the two copies | divergence | not built: the oracle would need each design's layout |
| read each sector again while the server that has answered it returns `EIO` | divergence, a missing failover | chosen for every state; only the servers that a read uses multiply it |
| read the survivors before recovery | also an unsynced mirror | not built: wrong for a design that replays a log |
| one execution per server, whose recovery skips the tasks that read it | also an unsynced mirror, which the resynchronization otherwise hides | chosen as a fault; it would multiply every job by 11 |

`disk.CopyFile` on lazy disks adds a layer that refers to a snapshot of the source, so both copies have the same conditions. The random programs of
`internal/class/explore` compare it with whole images.

## Result

`buddy` passed the quick suite without faults in 2,050 core-seconds, and its 116 workloads with faults in 241 (one run each on a loaded machine).
Its three bugs fail in `TestDesigns`. They were
written beside the oracle, so they are no blind test. The loss of a metadata server cannot be declared.

Faults on three scripts, or one for a checkpoint library, then failed five of the ten earlier "correct" designs, all rightly. Four are repaired: a log that forgot a failed
sync, checksums after a short write, replicas that became clean after a missed change, and a pending step that could never be synced. The client cache
loses a failed flush, and keeps a killed rank's lock; it is correct only without faults.
