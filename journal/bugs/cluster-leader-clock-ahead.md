# A leader whose clock was ahead refused developers with short credentials

- **Found by:** the independent test of the cluster at fb13d592.
- **Symptom:** with the leader's clock a day ahead, each `submit` with a credential of 12 hours exited with 5, and the leader stayed.
- **Cause:** the leader's clock alone decided about expiry, and its health counted only workers and free space.
- **Fix:** the followers report their clocks with their health. A leader whose clock is within 60 s of no majority hands over to a follower whose clock is. That one
  has no such reason to hand over, so the rule alone makes no cycle. It applies once per minute, because workers that reach only the wrong clock bring the leadership back.
- **Limit:** without a majority of equal clocks, as with one of three coordinators dead, nobody can tell which clock is wrong, and the leader stays.
- **Cost:** an optional field in the answer of `get-health`. A coordinator of 76ef93c ignores it, and counts as no clock.
- **Test:** `TestLeaderWhoseClockAMajorityContradictsHasASuccessor`.
