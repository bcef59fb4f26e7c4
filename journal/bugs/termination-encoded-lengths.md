# `json.encode` of a lazy value had one length per subset of its segments

- **Found by:** the independent test of termination at 76ef93c.
- **Symptom:** a `restart` that wrote back a JSON state of 24 entries exceeded 2 GiB. One that wrote an index as `data[0:len(data)]`, or in blocks, had no verdict.
- **Cause:** the positions of an encoding took the cases of a choice, and the parts of an entry, for independent. Each file that the name could have gave its own copy
  of the text, so that each restart multiplied the cases. `min(n, n)`, `n * 1` and `n // 1` gave a new number, and the text was then no longer recognized as encoded.
- **Fix:** `segmentWriter` computes the positions from the structure of the value, and charges their memory to the budget. Copies of one encoded range are one case.
  Those operations return their operand.
- **Failed attempts:** an enumeration before the encoding passes 24 entries, but not 100.
- **Cost:** none. 100 entries pass in 3 core-seconds, and an index of 320 names from 32 ranks in 8, or 14 in blocks of 4 KiB.
- **Test:** `TestRestartThatRewritesALongJSONStateStaysLazy`, `TestEncodedChoicesHaveTheLengthAndBytesOfTheStockInterpreter`, and the cases
  `termination/slice-of-json-index-is-not-lazy`, `block-loop-over-json-index-is-unknown` and `rewritten-json-state-exceeds-memory-limit`.
