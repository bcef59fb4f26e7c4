# `causal` accepted a mixture of two ranges of one sector

Found by the differential test before 0f8e7ff. After "ab", a lost "x" and a torn "aBCD", the oracle took the "a" from the last write and
the "b" from the setup, and so did not notice that the "x" was lost.

- Cause: each range between the ends of writes was explained by itself.
- Fix: a call explains a range only if the sector's other ranges agree with it and with the calls before it. Zeros at the end of a sector
  are exempt, because data can persist without its size. A sector that no calls give is judged by range, as before.
- On the way: the survivor search had the same gap, and disagreed on the seeds 127, 420, 468 and 502. It now requires one prefix of one order
  for a whole sector, which is stricter. 2,000 seeds agree.
- Cost: a range with several matches reads its whole sector. Not measured separately.
- Test: `TestCausalContractRejectsAMixtureOfRanges`, `TestCausalOracleMatchesSurvivorSearch`.
