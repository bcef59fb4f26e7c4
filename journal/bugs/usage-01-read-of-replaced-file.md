# A read that races with a replacement returns zeros

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** a reader of a file that another rank replaced with `rename` and `fsync_dir` got stripes of zeros and no error. So did `Restore`.
- **Cause:** the client checked the file only before it read the chunks, and a deleted chunk reads as a hole. A racing `truncate` had the same effect.
- **Fix:** the client asks the metadata server again after the chunks. A removal gives `ESTALE`, and a truncate repeats the read.
- **Cost:** one more request per read.
- **Why crashcut passed it:** the contract judges recovered files, not what reads return before a crash.
- **Test:** `TestReadThatRacesWithRemovalOrTruncateReturnsNoZeros` in `cmd/stripefs`.
