# Endless recursion in a check took 99 core-seconds for four states

- **Found by:** the independent test of scripts at b8e0d463.
- **Cause:** after each read, `chargeAccumulation` visited the whole call stack, up to the interpreter's limit of 100,000 frames.
- **Fix:** it visits the innermost 32. The job that took 42 core-seconds on one machine takes 10, and is still `UNKNOWN` for the recursion limit.
- **Test:** `TestAccumulationIsChargedOnlyInInnerFrames`.
