# A file-by-file copy of a running server is accepted

- **Status:** open. No fix is possible in the current format; one with checksums is, and was not attempted.
- **Found by:** the review of the fix in stripefs-snapshot-accepted.md.
- **Symptom:** a program copies `/chunks`, a job writes and syncs, and the program copies `/format`. The copy has the current count, and serves the earlier bytes.
- **Why no check of the current format can refuse it:** let history A overwrite synced bytes X with Y and sync them, and let history B overwrite X with X and sync. No message or
  record depends on the bytes, so all other directories, all tables and `/format` are equal in both. The mixed copy of A has X in its chunk. It thus equals, byte for byte, the copy
  of B's directory that an operator makes after a kill, to move the server to another disk. That one is complete, and must open.
- **Rejected:**
  - The inode number or birth time of `/format` refuses every copy, also the complete one of B.
  - Modification times differ between A and B, but no record has them, and a complete copy need not preserve them.
  - A count on each chunk, with their sum in `/format`, narrows the window to the copy of one file, but does not close it. A program that reads the data of a chunk, and after
    the sync its attributes, again produces B's directory. The window is longest for the large files that are most likely being written.
- **What a fix needs:** a record that depends on the bytes. That is a checksum of each synced block, with a digest of all in `/format`, and a read of all data after each unclean stop.
  A power loss can persist any part of an unsynced overwrite, so each first overwrite of a synced block would also need a synced intent. `write` would then sync, which
  changes the disk operations that all recordings judge.
- **Test:** `TestFileByFileCopyOfRunningServerIsRefused` is expected to fail.
