# SIGTERM to a sandbox became a permanent input error

Found by the independent test of the cluster at d993e7a. Two workers in turn got SIGTERM for all their processes while they recorded a correct script.
Its job ended in `error`, also after `resume` and a resubmission.

- **Cause:** the sandbox's first process has PID 1, which its own signal does not kill. The Go runtime then exits with 2, the status of bad input.
- **Fix:** it exits with 128 plus the signal's number, so the unit is retried.
- **Test:** `TestTerminatedSandboxHasTheStatusOfTheSignal`.

## During the start of the Go runtime

Found by the independent test of the cluster at b8e0d463, twice in 583 signals. Signals to only the sandboxes' first processes, within 2 ms of their start, ended 11 of 26 jobs so.

- **Cause:** between the start of the runtime and the `init` function, the first process still exits with 2. The recording took that for the target's status.
- **Fix:** that process writes to a pipe once it handles signals. Without that byte, `sandbox.RunCommand` returns a machine error, and the unit is retried.
  No job of 28 then ended as bad input. A target's or checker's server that ends before its reply was already retried.
- **Rejected:** a blocked or ignored SIGTERM, which the runtime unblocks and handles anyway.
- **Cost:** one pipe per recording.
- **Test:** `TestExitAtStartupIsNotThatOfTheProgram`.
