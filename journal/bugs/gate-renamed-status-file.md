# `verify` passed a script that only renamed its status file

- **Found by:** the independent tests of the gate at a51e94e2 and dda5e7df.
- **Symptom:** status 0, although the `fsync` was still missing. `setup` wrote `/run/status`, and `run` now published `done` under another name.
  The same held for a marker that the check names with `%x`, or compares after `lower()`.
- **Cause:** only a path that no longer exists counted as unused, and a name could consist only of literals and decimal digits.
- **Fix:** the status is also 3 for a file outside the finding that `check` or `restart` can look for, if the earlier run changed it and the new one does not,
  or if the new one no longer writes one of their literals to it. Names have hexadecimal digits if a literal has `%x`, and any case if the code changes the case of a text.
- **Argument:** a check skips its assertion because of what it reads. It can see that a file exists, and what that holds; the rule now covers both.
- **Limit:** see `gate-status-with-other-final-bytes.md`.
- **Cost:** a correct fix has the status 3 if it stops updating a file that the check still names.
- **Tests:** `reports/verify-passes-renamed-status-file`, and `TestUnusedPathsAreThoseThatTheCheckCanLookFor`.
