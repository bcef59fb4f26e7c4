# Each clean restart halved the reserve on a full XFS

- **Found by:** the independent test of stripefs at aadcd304. b8e0d463 has it too.
- **Symptom:** another program took the free space after each restart. After seven restarts the reserve was absent, and the next start failed with `setxattr /format: no space left on device`.
- **Cause:** XFS refuses an `fallocate` of exactly the free size, and needs free space even for the allocated part of a range. `allocateReserve` halved the size, and never tried the remainder.
- **Fix:** after a success it extends the file by each smaller step, and `OS.Allocate` requests only the missing bytes. The reserve had 6,144 KiB after 12 such restarts.
- **Cost:** a restart on a full XFS no longer leaves half of the reserve free for jobs, as on ext4.
- **Test:** `stripefs/restarts-on-full-xfs-halve-the-reserve`.
