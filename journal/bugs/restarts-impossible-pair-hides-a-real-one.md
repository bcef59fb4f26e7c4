# A pair of crashes that servers lack hid a real one

- **Found by:** the independent test of verdicts at dda5e7df, in 2 of 98 random scripts.
- **Symptom:** a broken `restart` was `UNKNOWN` without a finding. A check that rejected fewer results had the finding.
- **Cause:** real servers restarted only after the first crash of one pair per cause, and after others that fail with the same second crash. If servers
  lack that pair, a real one with the same cause and another first crash was never tried.
- **Fix:** for an assertion that is still unconfirmed, `searchFirstCrashClasses` restarts after one member of each class of first crashes. Two first
  crashes are in one class if they give the same values to the subformulas without a variable of the second crash, and so fail with the same second crashes.
  Each restart explores all its second crashes. The search only adds confirmed findings, and its end gives no pass.
- **Cost:** up to about 3 core-seconds per unconfirmed assertion and execution, in proportion to `--run-budget`.
- **Test:** case `restarts/impossible-pair-hides-a-real-one`.
