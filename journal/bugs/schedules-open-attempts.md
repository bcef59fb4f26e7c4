# Bugs of schedules and timers that stay open

| bug | attempt, and why it gave no fix |
| --- | --- |
| a check that enumerates over unordered calls is `UNKNOWN` | Of 20 uses of a listing of 20 ranks, 13 are lazy and pass. `join`, `str`, `tuple` and a JSON round trip exceed the budget, and `zip` had no result within a minute. Each needs a lazy form; a budget 32 times as high would add five ranks |
| a `restart` that enumerates is judged only in the recorded schedules | Analyzed, not built. It needs written files with a delayed content, and a writable file system on the relaxed graph. Reporting a limit instead would make the correct `index_rebuild` of a night `UNKNOWN`. Go programs and oversized workloads had no attempt |
| several races at once | Racing every new conflict finds a second race that the first one enables, but not the two of the test. `run` is concrete, so a reader of n loops of m steps needs (m+1)^n recordings |
| a race with a loop has quadratic cost | The profile of 900 steps is all recording: servers cannot be copied, so each iteration repeats its prefix |
| periodic work beyond the probe | No finite recording shows that a server's code stays idle, and its state cannot be compared |
| timers do not advance `time.Now` | A `testing/synctest` bubble advances it in a separate program, but only with a zero `testing.T`, which is undocumented. Its clock also stands still while a goroutine waits on a socket, as the recorder's do |
| a computed label that only another schedule marks is an error | Not built. Excusing a label by a prefix that `run` spells would let a misspelled one pass. It needs the labels of all executions, which the first one lacks |
