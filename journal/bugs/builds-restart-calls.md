# No contract judged the calls of `restart`

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** a library with an unsynced manifest was `PASSED` if only `restart` saved. A server that skipped a truncate after its start was `PASSED`
  or failed the audit.
- **Cause:** the classes apply the calls of `restart` to an overlay, and the real restarts of the audit ran only `restart` and `check` after the
  second crash.
- **Fix:** the scenarios `restart-calls` and `restart-save` make those calls on the build after many first crashes, and judge them by the two
  contracts. If a whole image of the audit fails where its class passes, the same scenarios run after that crash, and their finding replaces the
  error.
- **Failed attempts:** reporting every such image as a finding would hide the defects of the lazy evaluator, which the audit exists to show. The
  contracts tell the two apart.
- **Cost:** about 0.3 s for a short script with `restart`, and at most a few seconds. The test is bounded; see docs/verdicts.md.
- **Test:** `TestVerdictOfAChangedBuild`; cases `builds/save-in-restart-has-no-checkpoint-contract` and
  `builds/calls-of-restart-do-not-run-on-the-build`.
