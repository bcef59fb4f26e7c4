# A refused call of `restart` was hidden by a finding, or by `io.attempt`

- **Found by:** the independent test of changed builds (`builds/accepted-risk-hides-refused-call-of-restart`, `builds/attempted-call-of-restart-fails-the-audit`).
- **Symptom:** the job had the status 0 beside an unrelated accepted risk. In `io.attempt`, the call gave `audit failed`, or a pass if the audit missed
  its states. The finding named a function of the oracle.
- **Cause:** `restart` did not run on the build once the job had any finding, and `check` never ran after it.
- **Fix:** it runs after each selected first crash that passes, which no finding of the application explains. If it uses `io.attempt`, the scenario
  `restart-check` also runs `check`. Without `io.attempt` a refusal is an error of `restart`, so a failing `check` remains a failed audit. Both findings
  name the script's `restart`.
- **Failed attempt:** a finding for every failure of that `check` also blames the build for a defect of the model, which must fail the audit. After
  errors that the model has too, such as `ENOENT`, the state is therefore unexplorable.
- **Cost:** up to about 200 real restarts also in a job with a finding, and as many whole checks for a `restart` with `io.attempt`.
- **Test:** `TestVerdictOfAChangedBuild`, and the cases.
