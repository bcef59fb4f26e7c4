# The simulation of the coordinators raced with earlier tests

- **Found by:** `make race` at a6a82684, once.
- **Symptom:** a data race between `cryptotest.SetGlobalRandom` and the ping of an HTTP/2 connection.
- **Cause:** an idle connection of an earlier test outlived it, and drew from the global source that the simulation replaces. That could also change the run of a seed.
- **Fix:** each test of the simulation runs in a process of its own. The seeds and assertions are unchanged.
