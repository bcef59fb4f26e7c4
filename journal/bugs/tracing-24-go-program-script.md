# A Go program's script was taken for the checker of a traced program

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** an error about paths, and a `restart` that was never called.
- **Cause:** any script without `run` counted as such a checker.
- **Fix:** only a trace with setup calls that are not its script's does, which also holds for stored traces.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`.
