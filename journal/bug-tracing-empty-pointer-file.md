# A path from a damaged file counts as missing software

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** with an empty `latest`, a checker opens `/state`. The job ends with an error instead of a finding.
- **Cause:** a missing path on a command line or in the checker's text counts as a fault of the machine.
- **Rejected, on paper:** ignoring such paths once the checker has read the image. A worker that lacks a reference file would then report a false finding.
- **Still open:** case `clients/empty-pointer-file-is-missing-software`.
