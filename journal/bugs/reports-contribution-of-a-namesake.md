# `--fail-on new` took a contribution from any earlier job of the same name

- **Found by:** a reading of the gate.
- **Symptom:** an assumption that no finding lists counted as known if another job of that name had it, and as new if its job was renamed.
- **Cause:** `OmitKnownContributions` compared names, and did not use the matching of jobs that the findings use.
- **Fix:** it uses that matching. Of several possible predecessors, each must have the contribution.
- **Test:** `TestContributionIsKnownOnlyFromThePredecessor`.
