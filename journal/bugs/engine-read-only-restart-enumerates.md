# A `restart` that only reads passed if it enumerated unordered calls

A known issue of d993e7a, left open by [review-relaxed-limit.md](review-relaxed-limit.md).

- **Showed:** a `restart` that rejects one of the 2^17 listings of 17 ranks passed. The same code in `check` was `UNKNOWN`.
- **Cause:** the relaxed graph has no servers, so it never interpreted a `restart` that the lazy evaluator had abandoned.
- **Fix:** the reads by path need no servers. A `restart` that names no other call is now interpreted there, and its limits are reported.
- **Cost:** a correct one that enumerates over about 15 unordered calls is `UNKNOWN`, as such a check is. With 32 ranks that takes 3 s.
- **Open:** a `restart` that opens or changes files (`TestRestartThatEnumeratesOnTheRelaxedGraphDoesNotPass`). Interpreting it up to its first such call
  would spend the run budget on branches that all end there.
- **Test:** `TestReadOnlyRestartIsInterpretedOnTheRelaxedGraph` in `cmd/crashcut`.
