# A restore undoes revocations

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** a revoked developer ran a job.
- **Cause:** revocations existed only in the ledger.
- **Fix:** `cluster revoke` also stores them beside the operator's credential, and `nodes wait` repeats them. Until then the credential is valid,
  since nothing on a restored coordinator is newer than the backup.
- **Rejected:** taking the list from the workers, which would let a stolen worker credential revoke every operator for good.
- **Cost:** one log entry per stored key and `nodes wait`.
- **Test:** `TestRevocationsOutlastARestore`, whose subtest for the remaining interval is expected to fail.
