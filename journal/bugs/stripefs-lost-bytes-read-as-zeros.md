# A read returned the bytes of a lost write without `EIO`

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** a rank read zeros after an `AllGather` with the writer, or while another client wrote the lost bytes again.
- **Cause:** only `Barrier` passed on the boot verifiers of the job's start. A read was compared with the lost writes only at its end, when the
  rewrite had removed them.
- **Fix:** both collective calls use one function. Each replacement of a lost write changes the file's generation, so a read that overlaps it is
  repeated.
- **Cost:** about 20 bytes per value of `AllGather`.
- **Test:** `TestReadThatOverlapsRewriteReturnsNoLostBytes`; cases `stripefs/allgather-hides-lost-write-from-read` and
  `stripefs/read-overlapping-rewrite-returns-lost-bytes`.
