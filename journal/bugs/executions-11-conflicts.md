# A racing read is tried against only one call

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a rank acknowledged an unsynced name, and passed.
- **Cause:** races were told apart only by the names of their calls, reads named no object, and at most 16 executions were shared by all races.
- **Fix:** calls that do not commute are conflicts, told apart by call stack, path and phase. Each is tried beyond the limit on executions. Past 256 executions the job does not pass.
- **Limits:** numbers in paths are ignored, or a rank that polls 64 others would exceed 256 executions. An execution has one chosen race per phase.
- **Cost:** the mutant `racing-write-lowers-size` now fails in more executions, and has three findings for its one bug.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/read_before_sync` in `cmd/crashcut`.
