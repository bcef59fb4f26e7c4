# `Program.Restart` ran without the recorded arguments

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a restart that loops over a flag saw its default, and passed.
- **Cause:** the target is started as `PROGRAM crashcut-target`.
- **Fix:** the trace has the arguments among its workload files, so its format is unchanged. A target that opens it executes itself again
  with them, because `main` has used them by then, and replays the protocol so far. The environment and the working directory can hold
  secrets and are not stored. `record` runs the restart on two images per source line with and without them, and names the variable if its disk calls or
  results differ.
- **Rejected:** running `Run` without an environment, which would silently test another configuration.
- **Cost:** two more starts of the program per recording, up to `application.Main`.
- **Failed first:** only the initial and final images, and then the last seven lines, which missed a variable that matters for damaged files (case `tracing/variable-on-error-path`).
- **Still open:** a variable that matters only on other images.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`.
