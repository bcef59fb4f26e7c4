# A full server without a reserve blocked all jobs after the clean restart of a metadata server

- **Found by:** the review of the fix in stripefs-metadata-restart-on-full-disks.md.
- **Symptom:** each call failed with `ENOSPC`, also one that would free space.
- **Cause:** no client ran until each active server had stored the new generation.
- **Fix:** an active server that has no space and no reserve keeps the generations in memory, and stores them with its next record. They are lower bounds, so their loss refuses no valid disk.
- **Cost:** none.
- **Test:** `TestMetadataRestartNeedsNoSpaceOnServersWithoutReserve`.
