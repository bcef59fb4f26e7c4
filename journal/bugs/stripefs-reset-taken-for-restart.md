# A `rename` took a reset connection for the restart of a storage server

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** the late write of a killed job changed a renamed and synced file, if the renaming client's connections to the running storage server were reset.
- **Cause:** `sendConflicts` stopped after two lost connections (stripefs-rename-waits-for-storage-server.md). The conflicts of writes use it too.
- **Fix:** it resends until the server answers, or a new connection is refused (`wire.ErrConnectionRefused`), which shows that no process listens.
- **What remains:** a firewall that rejects with a refusal looks like a stopped server to any client (`TestConflictReachesServerBehindARefusingFirewall`).
  To wait for a refusal too would let one stopped storage server block all renames of directories; that was the earlier bug.
- **Cost:** while a write is unfinished, such a call waits up to ten minutes for an unreachable host, and then returns the error although it has taken effect.
- **Test:** `TestConflictReachesServerDespiteConnectionResets`, `TestRenameWaitsForNoStoppedServer`. The server of `TestRenameWaitsForNoStorageServerThatIsDown` now refuses its connections.
