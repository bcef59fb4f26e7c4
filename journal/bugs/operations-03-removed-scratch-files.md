# Removed scratch files failed the audit

Found by the independent test of the cluster at 298be44. Deleting a worker's scratch files during the replay of a witness ended its job in `error`.

- Cause: the replay took the missing files for an effect of the crash, and a failed audit is not retried.
- Fix: a marker file lies beside the image. If it is gone after the replay, the unit is retried.
- Limit: a removal that spares the marker is not noticed.
- Cost: one file per replay.
- Test: `TestRemovalOfScratchFilesVoidsAReplay`.
