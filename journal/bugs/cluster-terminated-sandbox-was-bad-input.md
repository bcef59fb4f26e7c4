# SIGTERM to a sandbox became a permanent input error

Found by the independent test of the cluster at d993e7a. Two workers in turn got SIGTERM for all their processes while they recorded a correct script.
Its job ended in `error`, also after `resume` and a resubmission.

- **Cause:** the sandbox's first process has PID 1, which its own signal does not kill. The Go runtime then exits with 2, the status of bad input.
- **Fix:** it exits with 128 plus the signal's number, so the unit is retried.
- **Limit:** a signal between the start of the Go runtime and the sandbox's `init` function still gives 2. That must happen in two attempts.
- **Test:** `TestTerminatedSandboxHasTheStatusOfTheSignal`.
