# A progress line hides a missing wait

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** `(sync f; echo copied) & sleep 2; echo saved` passes with `--server`.
- **Cause:** the marks of all processes are one totally ordered process of the trace.
- **Still open:** no repair was tried. Case `clients/progress-line-hides-missing-wait` is expected to fail.
