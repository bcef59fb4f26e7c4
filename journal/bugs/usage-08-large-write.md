# A write of over 64 MiB and a truncate take effect in neither order

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** the file had the full size, 64 MiB of zeros and the rest of the data.
- **Cause:** each 64 MiB raised the size by itself, and only the current part was repeated after a truncate.
- **Fix:** a write sends all its data, raises the size once, and is repeated as a whole.
- **Why crashcut passed it:** the oracle judged a racing write and truncate only up to 64 MiB.
- **Test:** `TestLargeWriteAndTruncateTakeEffectInOneOrder` in `cmd/stripefs`. `TestGraphIsPartialIfOneWriteSetsSeveralSizes` now divides its write itself.
