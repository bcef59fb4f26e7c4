# A file-by-file copy of a running server was accepted

- **Status:** fixed for a copy of one server by one program, in any order of files; see stripefs-copy-of-all-servers.md for all 12. Open for one that a second command completes without the files that have changed.
- **Found by:** the review of the fix in stripefs-snapshot-accepted.md.
- **Symptom:** a program copies `/chunks`, a job writes and syncs, and the program copies `/format`. The copy has the current count, and serves the earlier bytes,
  or zeros for a chunk that it lacks. With `cp -a` paused during a job, b8e0d463 returned wrong bytes for all 10 files that the job had synced.
  A copy of a metadata server that overlaps an unsynced `rename` can also lack both names.
- **Cause:** the count was only in an attribute, which a program can read at any time. Such a copy equals, byte for byte, the complete copy of a killed server in another history.
- **Fix:** a program lists the root before it reads anything below it. So each boot record has a new revision, which the server first stores as the name `/revision-N`.
  `StartProcess` and `CheckDiskAges` refuse a record that is ahead of that name, or of the same number in an attribute of a top-level directory. A local rename counts as a sync.
  - No loss: let a sync end after the listing. Its count has a later revision than any listed name. A copy with that count or a later one is refused here, and one with an earlier count by the other servers.
  - No false refusal: the name and the attributes are durable before the record, and never decrease. A missing attribute of a directory is accepted.
- **Format:** a new file, a new attribute and a new field of the record. A record without a revision is not checked, and earlier releases drop the field.
  The binaries of 76ef93c and b8e0d463 alternated with this one on one cluster, after clean stops and kills, on `ext4-ordered` and `posix`, and read all data.
- **What remains:**
  - A program that lists the root again, and skips a file that it has copied before a sync. `rsync` does that for equal sizes and times.
  - A copy that overlaps a `rename` whose count no other server has learned, followed by `recover`. A restart of that server alone restores the name from its backup.
  - A disk without space for a revision keeps the previous one, because a server must still start there.
- **Rejected:**
  - The inode number or birth time of `/format` refuses every copy, also a complete one. A complete copy need not preserve modification times.
  - A revision in an attribute of each file, with a sum or a log of them. `cp -a` reads attributes after the data, and `rsync -X` updates them on a file that it skips.
    Each deletion would also need a synced record first, which a full disk refuses.
  - The revision in the name of each chunk, or of one directory above all objects, would cover a second pass. But on `btrfs` and `posix` a crash inside a rename can lose both names.
  - A checksum of each synced block. A power loss can persist any part of an unsynced overwrite, so each first overwrite would need a synced intent.
- **Cost:** a `rename` makes two syncs, on its server and on the other metadata server, where it made none. A job of 16 ranks with 2,400 renames took 13 to 14 s instead of 7 to 9, on a loaded machine.
  Each count adds a listing of the root, a rename and one to three attributes.
  The ext4 models order those before the record, and need no further sync. The others add two syncs per count on a storage server, and four on a metadata server. Recordings are unchanged.
- **Test:** `TestFileByFileCopyOfRunningServerIsRefused`, `TestCopyThatOverlapsChangeIsRefused`, `TestPowerLossLeavesNoInconsistentCopy`.
  `TestResumedCopyOfRunningServerIsRefused` is expected to fail.
