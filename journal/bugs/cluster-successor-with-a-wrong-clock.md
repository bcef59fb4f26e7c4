# A leader with a full disk could hand over to a follower with a wrong clock

- **Found by:** the independent test of the cluster at dda5e7df, as a lead.
- **Symptom:** transfers for a clock happen once per minute, so such a successor could refuse valid credentials for that long.
- **Cause:** the transfers for a full disk and for unreachable workers ignored the clocks.
- **Fix:** they prefer a follower whose clock agrees with a majority, unless it lacks space or fewer than two thirds as many workers reach it.
- **Cost:** none.
- **Test:** `TestOtherTransfersPreferTheClockOfTheMajority`.
