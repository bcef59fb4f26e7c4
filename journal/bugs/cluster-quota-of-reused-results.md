# Reused results counted wholly toward a developer's quota

- **Found by:** the independent test of the cluster at b8e0d463.
- **Symptom:** with a ledger of 8 MiB, 278 of 450 jobs with a reused result were refused, while 450 without one were admitted.
- **Cause:** admission had one estimate for both limits, although a developer's counts only the bytes of a job beyond 12 KiB.
- **Fix:** it has one for each. Only the leader computes them, so no entry has another effect.
- **Cost:** none.
- **Test:** `TestReusedResultCountsTowardTheDeveloperOnlyBeyondTheAllowance`.
