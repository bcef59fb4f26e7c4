# Unit propagation of a count exhausted the memory

Found by a run of `bench/shapes` at 96954ca, with seed 37; see also [counts-repeated-children.md](counts-repeated-children.md).

- **Showed:** `check --contract causal` crashed in the tally with 8 GB.
- **Cause:** after each forced assignment, the next root got new copies of all shared terms. No budget is tested within one propagation.
- **Fix:** after 50 ms of work, a propagation rewrites nested terms once per pass.
- **Result:** one execution of that shape ends with three findings after 193 s on one core. Its longest unit, in the tally, still takes 82 s.
- **Cost:** counts are the same. A costly propagation may take more passes.
- **Tests:** `TestPropagationDoesNotRewriteSharedTermsPerAssignment`, `TestBatchedPropagationMatchesEnumeration`.
