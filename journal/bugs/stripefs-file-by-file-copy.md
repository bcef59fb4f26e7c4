# A file-by-file copy of a running server is accepted

- **Status:** open. No check of the current format can refuse a stale overwrite. Both fixes below change the format, and neither was attempted.
- **Found by:** the review of the fix in stripefs-snapshot-accepted.md.
- **Symptom:** a program copies `/chunks`, a job writes and syncs, and the program copies `/format`. The copy has the current count, and serves the earlier bytes,
  or zeros for a chunk that it lacks.
- **Why no check of the current format can refuse a stale overwrite:** let history A overwrite synced bytes X with Y and sync them, and let history B overwrite X with X and sync. No message or
  record depends on the bytes, so all other directories, all tables and `/format` are equal in both. The mixed copy of A has X in its chunk. It thus equals, byte for byte, the copy
  of B's directory that an operator makes after a kill, to move the server to another disk. That one is complete, and must open.
- **What that argument does not cover:** a missing or short chunk, which is the symptom of the test. A record of the existence and length of each synced chunk would refuse that
  copy without checksums. The current format has none, because a missing chunk also means a hole.
- **Rejected:**
  - The inode number or birth time of `/format` refuses every copy, also the complete one of B.
  - Modification times differ between A and B, but no record has them, and a complete copy need not preserve them.
  - A count in an attribute of each chunk, with their sum in `/format`, narrows the window to the copy of one file, but does not close it. A program that reads the data of a chunk, and after
    the sync its attributes, again produces B's directory. The window is longest for the large files that are most likely being written.
- **Possible fixes:** the independent test of stripefs at 06353c12 showed that a record need not depend on the bytes, and proposed the first.
  - The count in the name of each chunk, with their sum in `/format`. A program reads a name before the data. If the chunk is renamed after its `fdatasync` and before the server's count,
    stale data has a stale name. That costs a rename per `fsync`. Deletions, and crashes between those steps, still need a design.
  - A checksum of each synced block, with a digest of all in `/format`, and a read of all data after each unclean stop. A power loss can persist any part of an unsynced
    overwrite, so in this design each first overwrite of a synced block needs a synced intent. `write` would then sync, which changes the disk operations that all recordings judge.
- **Test:** `TestFileByFileCopyOfRunningServerIsRefused` is expected to fail.
