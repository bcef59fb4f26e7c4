# A Go program with a required argument could not be checked

- **Found by:** the independent test of the clients at 298be44.
- **Symptom:** `check` ended with "the target stopped without a reply".
- **Cause:** `main` first ran without the recorded arguments.
- **Fix:** the initializer of `application` serves the target until it has a trace.
- **Cost:** one more `execve` per target process of a program without arguments.
- **Test:** `TestGoProgramKeepsItsArgumentsAndItsScript`.
