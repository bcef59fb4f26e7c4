# A script without `wait` passed

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** `writer & sleep 1; touch done` passed.
- **Cause:** a shell reaps every ended child while it waits for a command, and each reaping counted as a wait.
- **Rejected:** ignoring reapings by a wildcard or with WNOHANG. A shell's `wait` for a job that it has reaped needs no system call, nor
  does `join` of Python's multiprocessing, so the correct program would fail too, or be UNKNOWN.
- **Fix:** change the run instead of the model. A seccomp filter suspends each `exit_group` until the parent and its younger children are
  blocked, or the parent waits for that child or polls for it in a loop. A program without the wait then really runs ahead. Every such run
  is possible on a slow machine.
- **Failed on the way:** Go's monitor thread never blocks during a `vfork`, so each Go parent waited for the timeout. A `vfork` now counts
  as a wait for its child.
- **Cost:** less parallelism while tracing, and up to 10 s once per recording if an observer never blocks. The delays then end, and
  `unverified_waits` in the coverage says so, as it does before Linux 5.19.
- **Still open:** other work of more than 10 s, and `a & b & wait $a`, in which the shell reaps `b` first (`TestWaitForOneJobDoesNotOrderAnother`).
  Under strace, dash then makes the same calls as for the correct `wait $a; wait $b`. Ending `a` first would hide the more common `wait $b`
  instead. A plain `wait` differs by one `wait4`, but telling all of them apart needs a second run of the program.
- **Tried:** ending the oldest child first. It finds `wait $a`, but `wait $b` and a script without any `wait` then pass.
- **Test:** `TestSynchronizationOrdersProcesses`: `incidental-reaping`, with `wait-after-command` and `polling-wait` as controls.
