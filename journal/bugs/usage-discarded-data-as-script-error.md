# A missing fsync was reported as an error in the script

On `ext4-writeback` and `posix`, a check that parsed an unsynced file with `int` ended its job with an error, and had no finding.

**Cause.** The state in which all operations persist stood for a run without a crash. Its replay includes recovery, which on those
models discards the data beyond the synced length.

**Fix.** That state stands for such a run only if no disk that exposes stale data has an unsynced write.

**Cost.** With such a write, a real mistake in `check` is a finding with its line and message, as in release 71c2008.

**Test.** The case `usage/unsynced-counter-is-a-finding`.
