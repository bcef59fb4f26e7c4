# `recover --accept-earlier-copy` deleted an object that had moved to the copied server

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** a tree that was synced before the copy was deleted without a message, although the copy lacked only its rename.
- **Cause:** the source had removed the old name, and the copy of the destination lacks the new one. `Recover` deletes what the root does not reach.
- **Fix:** if a metadata server is a copy, `PrepareAcceptance` first links each unreachable directory with entries in `/lost+found`. A file's layout is only in its entry, so in `stripefs serve`
  the source of a move between the servers durably keeps that in `/moved/ID`, and such a file is linked if it has a chunk. An object that the root still reaches keeps that name.
- **Limits:** an empty directory and a file without data are not linked. Nor is a file that an earlier release has moved.
- **Rejected:** inferring the layout from the lengths of the chunks, which many stripe sizes fit.
- **Cost:** three syncs and an inode for each such move of a file. The record on the server of the file's inode ends with the file, one on the other server with the next `recover`.
- **Test:** `TestAcceptedCopyKeepsObjectsThatHaveMovedToIt`.
