# The guarantees of servers never refute a second crash

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a `restart` that writes a header after its body is `UNKNOWN` on `ext4-journal`. The same calls in `run` are `PASSED`, with a latent finding.
- **Cause:** `isRefuted` builds its problem from the first crash only.
- **Fix:** none; the bug is open.
- **Failed attempt:** 1affc341 stated the three guarantees as formulas over the variables of the second crash. On the unchanged build they excluded no real
  outcome of 5,000 random scripts. But it tested the guarantees only on the calls of `run`, and refuted all excluded pairs once real servers had failed to
  reproduce one. The independent test of restarts at 2440e3f7 found the false pass: a build reorders the pages of a write that only `restart` makes, and the
  failing line also has an impossible pair. That pair was tried first, so the placement of the real one was never recorded. The commit is reverted, with its two Go tests.
- **What a fix needs:** a test of each guarantee on real recordings of `restart` that cover every refuted call. A recording follows one first crash, and
  another first crash can lead to other calls, so a test of the recordings that happen to exist is not enough.
- **Cost:** the revert makes such correct scripts `UNKNOWN` again, as on 76ef93c: 79 of 421 that passed in that test.
- **Test:** `restarts/guarantees-never-refute-restart` is expected to fail. `restarts/refutation-hides-reordered-write` has the false pass, and must keep passing.
