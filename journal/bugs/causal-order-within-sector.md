# The ranges of a sector can use opposite orders under `causal`

- **Found by:** `TestCausalOracleMatchesSurvivorSearch`, seeds 97051040, 97052783 and 97054186, among about 54,000. They fail at
  bccd09f and d993e7a too. The oracle rejects other states of each of these workloads.
- **Symptom:** in 97051040, rank 1 writes A to bytes 0 to 2 and then B to the rest of the sector, and a later call makes both
  durable. Rank 0's write C covers the sector and races with both. The sector holds A and the rest of C, and passes. That
  needs C before A and B before C, although A is before B. In the other two seeds, a truncate explains the zeros of one range,
  and a write that races with it the next range, although each call covers both.
- **Cause:** `causalSector.removeSuperseded` relates the ranges only by happens-before, and not by the order of racing calls that
  the content implies. The naive reading is right: by `docs/verdicts.md`, each sector persists as a whole.
- **Still open:** no repair was built. Filtering the candidates is not enough, because each range of 97051040 has only one.
  `observation.supersedes` would have to depend on the content, and `checkProof` and the shortcuts of `keepsCandidate` assume
  that it does not. `TestCausalOracleRequiresOneOrderPerSector` is expected to fail.
