# A failing pair was tried after only one of the first crashes that read the same

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a broken script of 14 lines was `UNKNOWN`.
- **Cause:** the second crash needed the length of a chunk, which no read shows. The confirmation tried only the smallest first crash, which has no chunk.
- **Fix:** if no candidate of an assertion is reproduced, up to eight maximal first crashes of each are tried. That is a sample: a failure that it misses stays `UNKNOWN`.
- **Cost:** those restarts, for an assertion that the servers do not break.
- **Test:** `TestFailureIsConfirmedAfterAFirstCrashWithAChunk`; case `restarts/confirmation-tries-one-first-crash`.
