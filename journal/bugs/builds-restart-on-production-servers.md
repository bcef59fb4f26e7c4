# A build that broke only the calls of `restart` passed

- **Found by:** the independent test of changed builds at e6d85558 (`builds/restart-never-runs-on-production-servers`, `builds/wrong-result-in-restart-passes`,
  `builds/refused-fsync-in-attempt-of-restart-passes`).
- **Symptom:** `PASSED` for production servers that refused a truncate or skipped each `fsync` after a reboot, for a stale `io.size` in `restart`, and for a refused
  `fsync` in an `io.attempt`.
- **Cause:** every scenario ran on servers without the production layer, and nothing compared the results of `restart` with the model on which the classes judge it.
- **Fix:** `restart-calls`, `restart-save` and the new `use-production` run on the production servers in their second boot, also with the explicit engine. A sequential
  model predicts each call and read of `restart`. Where all agree, the run is one that the classes have judged. A wrong read is a finding. After any other difference, the
  second crashes of the real run are searched with `check`, and the first crash is unexplorable if none fails.
- **Failed attempt:** a search after the sampled crash alone missed the refused `fsync`, because its cut preceded the mark that `check` tests. The largest cut with the same image
  is now searched first. The sample can still lack the crash that matters, so a difference never passes.
- **Cost:** about 0.15 core-seconds per job, and 0.1 more with a `restart`.
- **Test:** `TestRestartIsJudgedOnTheBuild`, and the cases.
