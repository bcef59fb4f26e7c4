# The probe of a Go program missed torn states, and had no timeout

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** a variable or a changed settings file that matters only after a torn write gave a pass. A `Restart` that never returns blocked `record`.
- **Cause:** the probe had only states with all or none of the unsynced changes, and a target repeated three of them.
- **Fix:** it adds up to 256 states with one lost change. With a directory in `--sandbox-read`, a target repeats the whole probe. Each probe of `record` has 5 minutes.
- **Rejected:** refusing every variable that the program reads, since most concern only `Run`.
- **Cost:** for `examples/gorestart` with such a directory, in single runs, `record` went from 0.8 to 1.2 core-seconds and `check` from 1.5 to 1.7.
  `.crashcut-probe` has a second word; one without it is still verified.
- **Limit:** it remains a sample. A dependence that needs two particular losses is missed (case `tracing/two-losses-variable`).
- **Test:** case `tracing/torn-state-variable`, `TestProbeEndsAtItsTimeout`.
