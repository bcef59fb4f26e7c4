# The guarantees of servers never refuted a second crash

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a `restart` that writes a header after its body was `UNKNOWN` on `ext4-journal`. The same calls in `run` were `PASSED`, with a latent finding.
- **Cause:** `isRefuted` builds its problem from the first crash only.
- **Fix:** `TestExcludedPairs` states each of the three guarantees as a formula over the variables of the second crash.
  - Data order: the sectors of one stripe of a file share a server in every placement, so none survives after an earlier one is lost.
  - Synced length: a sector beyond all data of `setup` and `run` survives only if a sync has begun after a write that far, and the earlier sectors of its stripe survive.
  - Metadata order: a pair is excluded if, in each placement of up to 7 directories, some server keeps a change and loses an earlier one.
- **Argument:** give each loss variable of a real second crash the value that its sector, name or size has had. That assignment yields the real files, and
  satisfies none of the formulas. So no real outcome is excluded. Truncates, tails, and files with an unknown layout are not constrained.
- **Changed builds:** no recording tests the guarantees on the calls of `restart`. They are withdrawn as those of `run` are, and also if a write of `run`
  does not store its data directly and in ascending order. A pair is refuted only after real servers have failed to reproduce it.
- **Not refuted:** a partial truncate, which no declared guarantee excludes, and an order between the data of two files. Those stay `UNKNOWN`.
- **Cost:** one formula per refuted assertion, linear in the sectors and in the placements.
- **Test:** `TestServerGuaranteesExcludeNoRealOutcome` against enumerated pairs on all models, `TestGuaranteesOfServersRefuteOnlyImpossibleSecondCrashes`, and
  case `restarts/guarantees-never-refute-restart`.
