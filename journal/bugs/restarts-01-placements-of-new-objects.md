# What `restart` creates had one placement

This is the remainder of engine-01-directories-of-restart.md, found by the independent test of the engine at 298be44. A `restart` that
made `/done` itself and omitted its `fsync_dir` passed, because `/done` happened to share the root's server.

- Cause: a second trace was recorded once, with the servers' own choice.
- Fix: each second trace that creates directories is recorded again, so that any two of them have all four pairs of metadata servers. Under
  `ext4-journal` its new files move in the same way. A replay finds the placement by the digest of the second trace, so no format changes.
- Cost: 2 second traces per first crash for one new directory, 4 for two, and 2 more per doubling. They are not charged to the run budget.
  Other restarts cost the same.
- Test: `TestDirectoryThatRestartCreatesIsPlacedApart`, `TestFileThatRestartCreatesIsPlacedApart`. A first version of the latter had an old
  and a new file, and failed without the fix too: the executions move the old one.
