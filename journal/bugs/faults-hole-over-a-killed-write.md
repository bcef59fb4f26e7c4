# The contract permitted a killed rank's bytes in a later hole

- **Found by:** the third independent set of fault bugs (../blind-fault-bugs.md).
- **Symptom:** a build that showed them passed unless `check` read the hole, and the finding then named the application.
- **Cause:** a failed write may take effect at any time, and the trace lacked the size that a survivor had seen.
- **Fix:** after a rank is killed in a write, each `io.size` is traced, and so is each read that ends at the size. If one follows all requests of that write and is below its end, the part beyond it is superseded
  by any later durable extension over it. Without such a read the bytes are legal: the write may have taken effect before the extension.
- **Rejected:** a virtual truncate at the read would also have excused lost data of other ranks, and is not durable when the discard is.
- **Cost:** one more traced call per `io.size` or read in those executions.
- **Test:** `TestHoleOverTheWriteOfAKilledRankIsAFileSystemFinding`, `TestHoleAfterAShortReadIsAFileSystemFinding`.
