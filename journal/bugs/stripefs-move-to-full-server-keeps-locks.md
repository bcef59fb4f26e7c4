# A `rename` to a full metadata server keeps its locks

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** both parents and the moved tree return `ENOSPC`, also after a clean restart, so no job can remove the files that fill the disk. Also in 76ef93c.
- **Cause:** after `opWriteIntent` the move must complete, but the inode that `opCommitMove` needs is not secured before, and `runWithReserve` covers only activations.
  Each client that completes the move repeats the failing step.
- **Test:** `TestClientFreesSpaceAfterMoveToFullServer` is expected to fail.
