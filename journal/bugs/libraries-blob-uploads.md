# An upload expanded in memory, or replaced an intact copy

- **Found by:** the independent test of libraries at 76ef93c.
- **Symptom:** eight patches of 25 kB exhausted a coordinator's memory. A developer could pad the stored copy of another one's blob.
- **Cause:** the six streams of a patch were decompressed whole before any check. Any valid encoding replaced a copy.
- **Fix:** the streams are decompressed as they are read, and an empty step is invalid. A developer's upload of a blob with an intact copy is verified
  and discarded. A delta tests the free space while it is applied.
  A node converts, and loads as a base, at most two programs at once.
- **Test:** cases `libraries/small-patch-exhausts-the-coordinator` and `upload-replaces-the-copy-of-another-developer`;
  `TestPatchWithHugeStreamsIsRefusedInLittleMemory`.
