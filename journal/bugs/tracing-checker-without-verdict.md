# Two ordinary checkers gave no verdict

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom and cause:** the status 137 after `timeout -s KILL` counted as a signal from outside. With `--sandbox-read /tmp`, the observer could not create its short link to `TMPDIR`.
- **Fix:** the checker's own kill of a child leaves its status plain. Without a private `/tmp`, `TMPDIR` has its long path.
- **Test:** `TestOwnKillOfAChildKeepsTheFinding`; in `tracing/`, the cases `own-kill-gives-no-verdict` and `sandbox-read-tmp-breaks-checkers`.
