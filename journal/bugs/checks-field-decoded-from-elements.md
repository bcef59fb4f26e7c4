# A field that is decoded with `enumerate(data.elems())` had no verdict

- **Found by:** the independent test of a generated night at b8e0d463. No release has the bug.
- **Symptom:** `s1-113` (`page_scrub`) of `night generate --coordinated --seed 1` was interrupted after 720 core-seconds, with over 99.9% of its states
  unexplorable. It takes 39 at 76ef93c.
- **Cause:** since b2b2518a, `enumerate`, `list` and the like gave [each byte its own choice](checks-listed-operations.md) for a text of over 16 contents. The
  bytes of one sector select the same version, but an operator keeps the excluded cases of an operand with over 32. So the four bytes of a CRC with 111
  versions gave the product of their values.
- **Fix:** a text is enumerated first if at most two of its sectors vary, or one has over 32 versions. It has a choice per byte only otherwise, or if that
  enumeration exceeds its budget. Both forms are exact.
- **Cost:** an enumeration that overflows takes up to 0.3 s, and a quarter of that the next time. `s1-113` takes 51 core-seconds. As at 76ef93c, 0.2% of its states
  exceed the default tally budget; `--tally-budget 300000` counts all.
- **Test:** `TestFieldThatIsDecodedFromItsBytesHasTheFailuresOfTheStockInterpreter`.
