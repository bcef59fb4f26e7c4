# A mistake in a check was a finding on models that discard unsynced data

- **Found by:** the review of the documented limits at 76ef93c.
- **Symptom:** on `ext4-writeback` and `posix`, an interpreter error that needs no crash gave status 1 and not 5, if a write was unsynced at the end.
- **Cause:** no replay equalled a run without a crash, because recovery discards that write.
- **Fix:** the last image is then replayed without recovery (`ReplayRequest.OmitsRecovery`). An earlier target does not confirm that, and keeps its finding.
- **Cost:** one replay for a failing job on those models.
- **Test:** case `checks/mistake-after-an-unsynced-write`.
