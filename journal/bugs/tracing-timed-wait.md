# A job that ended during `read -t` counted as awaited

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** `writer & read -t 8 <>fifo; touch done` passed.
- **Cause:** the shell counted as blocked, so the job's exit resumed, and its handler of SIGCHLD reaped the job.
- **Fix:** bash or zsh in a timed `pselect` counts as sleeping, unless the exit can end its input.
- **Rejected:** the same for every program. An event loop that awaits SIGCHLD with a timeout would time out.
- **Test:** `TestTimedWaitDoesNotOrderJob`.
