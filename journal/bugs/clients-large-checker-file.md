# A change beyond 256 KiB of a checker's file gave `fixed`

Found by the independent test of the fixes at f1aea96. A weakened constant at the end of a large module keeps the file's size.

- **Cause:** only the size and a prefix were hashed, because hashing large reference data stalled the checker.
- **Fix:** the hash of a longer file includes its modification time.
- **Cost:** a new copy of such a file gives `unverified`.
- **Test:** case `clients/large-checker-file`.
