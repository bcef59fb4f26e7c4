# An added wait is unverified

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** with `--server`, the report denies that the workload has changed.
- **Cause:** `formatCalls` hashes which process a call has awaited, but not which of its calls.
- **Still open:** no repair was tried. Case `clients/added-wait-is-unverified` is expected to fail.
