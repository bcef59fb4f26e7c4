# An accepted risk covered a `restart` that skips a repair

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** a damaged log was accepted. A new `restart` returned early on that damage, and no longer restored the model. The gate exited with 0.
- **Cause:** the job compared files only after crashes in which `restart` changes something.
- **Fix:** for each change after a passing crash, the solver seeks a failing crash with the same state of the changed files in which `restart` omits a change.
  Each such file that fails the check there needs `may be damaged by restart`.
- **Second bug** (the independent test of the gate at 3e5df520): if `restart` also changed the damaged file, no failing crash had the same state of all changed files.
  The solver is now also asked for each changed path alone (`reports/skipped-repair-is-accepted-after-a-cleanup`).
- **Limit:** one passing and one failing first crash per call stack and path.
- **Open:** the rule `may be damaged` can name the last operand of `or` (`reports/damage-rule-names-the-last-operand`), because the lazy evaluator keeps one path when it merges flows.
- **Cost:** a job with an acceptable finding evaluates `restart` once more, on its passing crashes.
- **Test:** `reports/accepted-risk-covers-a-skipped-repair`.
