# A build that refused a call of `restart` passed

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** the job was `PASSED`, or ended with `audit failed` if the audit sampled the state.
- **Cause:** the scenario `restart-calls` left an error of `restart` to the classes, which run it on a model where the call succeeds.
- **Fix:** the scenario `restart` runs on the build after each first crash of `restart-calls`, and after a sample that the audit finds to fail. Its error is a finding.
- **Cost:** up to about 200 more recordings of `restart` in a job without a finding.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/refused-call-of-restart-passes`.
