# A restart of metadata0 during the first activation blocked all jobs

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** every later job ended with `connection timed out`, and `--faults server-restart` failed a correct script of 3 ranks.
- **Cause:** one client gave metadata1 empty tables while another restored metadata0 from an earlier export, so that metadata1 refused each change of
  metadata0.
- **Fix:** only metadata0 starts with empty tables, and metadata1 always copies its state. Once metadata1 has had nothing to export for a boot of
  metadata0, it refuses snapshots from earlier boots.
- **Test:** `TestRestartDuringActivationBlocksNoClient`; case `stripefs/restart-during-activation-blocks-cluster`.
