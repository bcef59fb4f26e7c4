# `StartInProcess` misses a late `time.AfterFunc`

Left open by core-06-late-afterfunc.md.

- **Shows:** a server that first starts such a timer in its 1,000th request is recorded without that work.
- **Cause:** only a complete heap profile shows the timer, and that covers 256 requests of each kind in the whole process.
- **Tried and undone:** deleting the limit (d019c44, 0653d44). The profile then took half of a racing script's recording, and one took 71 s instead of 18 s.
  No budget counts that time, so correct scripts that had passed reached the timeout, with every target. The old bug needs a target that breaks
  the rule against `time.AfterFunc`, and `StartProcesses` refuses that.
- **Open.** `TestLateRequestInProcessIsSearchedForAfterFunc` and `TestAfterFuncOfALateTickIsRefused` in `sdk/record` are expected to fail.
