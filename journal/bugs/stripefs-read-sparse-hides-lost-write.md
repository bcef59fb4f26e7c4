# `ReadSparse` returned zeros for a lost write

- **Found by:** the independent test of clients at b8e0d463, as a lead.
- **Symptom:** after a storage server had lost unsynced writes, a program's own call of `ReadSparse` succeeded where `Read` returned `EIO`.
- **Cause:** the metadata server checks a read in the size request that ends it, and `ReadSparse` sent none.
- **Fix:** on a remote client it runs inside `readWithSize`, as the other reads do. So it also returns `ESTALE` for a removed file.
- **Cost:** two round trips per direct call.
- **Test:** `TestReadSparseReportsLostWrite`. `TestLargeReadIsDividedToBoundItsMemory` now counts the exchanges with storage servers.
