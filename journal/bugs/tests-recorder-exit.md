# TestServersExitWithTheRecorder fails now and then

Found by running it 600 times on two loaded cores, at 298be44.

- **Showed:** three runs counted no server process. The recorder had died of `SIGHUP`.
- **Cause:** the test's earlier fix stops the recorder. The kernel hangs up a process group that has a stopped member when it becomes orphaned, which probably
  happened when the shell that had started the tests exited.
- **Fix:** the recorder has its own process group, and a failure prints its output. The product is unchanged.
- **Test:** 900 runs under the same conditions pass.
