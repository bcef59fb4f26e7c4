# Two ordinary checkers got no verdict

Found by the independent test of the clients at 0f8e7ff.

- After `rm -rf "$TMPDIR"`, the observer failed to clean that directory. It now creates it again. That alone would leave the templates in the
  removed directory, so it restarts them, and each run of such a checker pays for a new process. Test: `TestCheckerMayRemoveItsWorkingDirectory`.
- `exit 130` was taken for SIGINT. A status now stands for a signal only if that signal ended one of the checker's processes.
  Test: `TestStatusStandsForASignalOnlyIfThatEndedAProcess`.
