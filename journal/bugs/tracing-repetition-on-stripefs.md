# `--stripefs` hid a missing wait, and `/.versions` lacked writes

- **Found by:** the independent test of clients at dda5e7df.

| case in `tracing/` | cause | fix |
|---|---|---|
| `stripefs-replays-a-held-sync-first` | a held sync was repeated at its beginning, so each later request to one of its servers followed it | a run in which a change or a mark overtakes a sync has a second history, with the syncs at their returns |
| `stripefs-reruns-get-one-placement` | only the first history was placed again | each history is |
| `versions-miss-writes-after-a-rename` | a call on a handle has the path of its `open` | `listProgramEvents` follows the file's ID through renames |

- **Why both positions:** the requests of a sync can reach the servers at any time during the call. The early one has the states in which the overtaking
  changes are not covered, and the late one those in which they are durable and the synced data is not.
- **Cost:** up to twice the histories, each with one more execution for each doubling of the changed directories on one server.
- **Still open:** `stripefs-drops-the-sync-of-a-replaced-file`. stripefs has no sync of a removed file. A refusal would hit scratch files and background
  syncs of a rotated log, and a sync of the directory in its place would hide a missing one.
- **Test:** the cases, and `TestSyncPrecedesOnlyTheCallsThatWaitForIt`.
