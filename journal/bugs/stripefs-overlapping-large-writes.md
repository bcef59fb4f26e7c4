# Overlapping writes of over 64 MiB interleave

A lead of the independent test of plain use at 0f8e7ff.

- **Showed:** after two racing writes of 65 MiB to a file with one stripe, the file had bytes of both.
- **Cause:** the client divided a write into requests of 64 MiB, and a server is atomic only per request.
- **Fix:** the division is deleted. A write sends one request to each server. A lock for the whole write was rejected, because a killed writer would
  block the file until recovery.
- **Failed first:** reads used the same limit, and so made a second whole copy. The independent test of that fix found that a write of 512 MiB
  then exceeded a worker's memory. Reads keep their parts of 64 MiB (`TestLargeReadIsDividedToBoundItsMemory`).
- **Cost:** a request can have 1 GiB in place of 64 MiB. A write with more for one server is refused before it changes anything, so `Save`
  takes at most 10 GiB per rank.
- **Test:** `TestLargeOverlappingWritesAreAtomic` in `cmd/stripefs`.
